# rights-10: once his group has gained any right, an editor can't bring back the bucket that he deleted

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** An editor deletes his bucket by mistake, and an admin lets his group read some other bucket. His `undelete` then exits with 0, and says that there is nothing to bring back. His own edits have gone from his `events` too. An admin can still undo the deletion.

**Cause.** One `widened_after` stands for all the scopes of a token or group (protocol/src/rights.rs), so each of them is taken to be newer than the bucket.

**A fix, untried.** Keep with each scope the event after which it was gained.

**Test.** [A script](../../tests/regression/versions/a-wider-group-keeps-its-editors-from-undoing-a-deletion.py), which is expected to show it.
