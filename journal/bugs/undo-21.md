# undo-21: `undelete` acts on a key that changed after its line was printed

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** One key was saved and deleted, and another tagged, while the command asked. Both were overwritten.

**Cause.** Its only condition was the current version's ID.

**Fix.** The listing gives a hash of the key's newest version, tags, lock and last hidden version, and the undelete is conditional on that.

**Test.** `test_a_value_that_came_and_went_since_the_plan_or_a_tag_is_a_change_too`.

**Cost.** Two more seeks for each hidden version that is listed.
