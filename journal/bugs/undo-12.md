# undo-12: a refused removal of a version took effect later

**Found by** an independent test of versioning, locks and `undelete`.

**How it showed.** `mc rm --version-id` was refused for a legal hold. The hold was lifted, and its late first try removed the version.

**Cause.** A removal by ID had no subject that it undid, so nothing was like it.

**Fix.** It has its version's. The key's would have parallel removals refuse each other. One whose version has gone is never late.

**Test.** `test_a_removal_that_a_hold_refused_does_not_follow_its_lifting` and `test_removals_of_one_keys_versions_do_not_refuse_each_other`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros undo-12`.

**Cost.** Two more notes for each version that is removed.
