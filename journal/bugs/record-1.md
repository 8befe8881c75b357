# record-1: `undelete` brings back tags that were replaced

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A version was tagged by its ID after its key's deletion, and came back with its old tags.

**Cause.** The change didn't reach its hidden copy.

**Fix.** It does, and an undelete prefers the version itself if the key still has it.

**Test.** `test_with_versioning_it_has_the_last_tags_and_a_new_date_and_removes_no_version`.

**Cost.** One more statement in a change of tags.
