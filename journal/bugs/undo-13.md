# undo-13: a retry of `put --to` overwrote a newer object (also moving-2)

**Found by** an independent test of versioning, locks and `undelete`.

**How it showed.** The last answer for a file of 30 MB was lost, and an editor saved the key. The command wrote its file again.

**Cause.** The retry found its upload gone, and got 404 before its ID was looked at. The command then named the blob in a new call.

**Fix.** The ledger notes what each call has written. The gateway asks for that before it refuses, and gives a retry the first answer. It holds once the cluster has version 12.

**Test.** `test_one_whose_answer_is_lost_takes_effect_once`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros undo-13`.

**Cost.** One more note for each write that has an ID.
