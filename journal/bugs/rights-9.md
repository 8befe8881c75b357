# rights-9: a moved editor takes his old project's master back

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** An editor once held a master, and ran `rm`. After a move to another project his `GET` gets 403, but `shardtide restore` gives him the blob again, however often an admin drops the new hold.
A new token that takes a revoked token's name can do the same, with another scope and without `--take-over-holds`. Both break promise 24.

**Cause.** A token's own drop is noted by the blob and the token's name, for the grace period and 31 days more (ledger/src/holds.rs). `is_in_scope` takes that note for a right to restore, and no edit of rights ends it.

**A fix, untried.** Key the note by the token's hash and the revision of its rights. End it with a restore, an admin's drop, or the grace period.

**Test.** [A script](../../tests/regression/security/a-moved-editor-takes-an-old-projects-master-back.py), which is expected to show it. [Another](../../tests/regression/security/a-namesake-token-restores-and-reads-an-earlier-tokens-file.py), which is expected to show it.
