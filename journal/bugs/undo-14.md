# undo-14: a late try added a second marker, or dropped the null version

**Found by** an independent test of versioning, locks and `undelete`.

**How it showed.** mc's first try came 5 s after its retry. A delete added another marker, and a put replaced the null version of a bucket that had been suspended since.

**Cause.** A try that was excused as changing nothing was carried out, which with versioning changes something.

**Fix.** It is answered with the version or the marker that the key has. If that lacks the lock or the ID that a new one would get, the answer is 503.

**Test.** `test_a_late_try_gets_its_retrys_version_and_makes_none` and `test_a_late_try_does_not_drop_the_null_version`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros undo-14`.

**Cost.** A put with no ID that looks late, and repeats its token's last, shares that one's version ([r2-again-4](r2-again-4.md)).
