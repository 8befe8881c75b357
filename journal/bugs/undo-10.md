# undo-10: a boto3 retry set a bucket's configuration again

**Found by** an independent test of versioning, locks and `undelete`.

**How it showed.** After a lost answer, the retry undid another admin's change of versioning, lifecycle rules, the default lock or tags.

**Cause.** `About::content` had a default by which tries were not noted, and this edit had kept it.

**Fix.** The default is gone, so holds, `undelete` and operators' commands are noted too. The first attempt missed lifecycle rules, for which a gateway draws IDs anew at each try. Those are now left out.

**Test.** `test_no_try_sets_a_buckets_configuration_again`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros undo-10`.

**Cost.** One more note for each such call.
