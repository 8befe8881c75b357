# moving-10: an overtaken `put --to` started again, and overwrote the later upload

**Found by** an independent test of `put --to`, `get -r` and `mirror`.

**How it showed.** Its completion was refused. It sent every part again, replaced the later object, and exited with 0.

**Cause.** The refusal was a 409, which the command took for lost parts.

**Fix.** The refusal is a 400, and the command exits with 1. It says in `Shardtide-Began` when its run began, however often it starts again. So a new run that resumes old parts is a new upload, and succeeds.

**Test.** `test_one_that_is_overtaken_fails_and_can_be_run_again` and `test_one_that_is_resumed_begins_anew`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros moving-10`.

**Cost.** Of two large files that race for a key, the older may fail.
