# record-5: a second copy of a refused request took effect

**Found by** an independent test of recorded histories against the promises.

**How it showed.** A proxy sent one try twice. boto3 was told of the first copy's 404 or 412, and the second replaced or locked a later master.

**Cause.** After a refusal, a try with the same number and date was decided anew. A first try's 412 left no note at all.

**Fix.** The note of a call says that it was refused, and only a later try is then decided. A gateway's 412 is noted as in [record-4](record-4.md).

**Test.** `test_a_proxys_copy_of_a_refused_request_changes_nothing`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros record-5`.

**Cost.** A new call with the ID of one that was refused in the same second may get 503 once.
