# record-6: a conditional put that nginx repeated got 412, though it had taken effect

**Found by** an independent test of recorded histories against the promises.

**How it showed.** The answer was lost, nginx asked the next gateway, and the key's only writer was told that its condition had failed. It appended its line twice.

**Cause.** The gateway refused by itself any try whose number was 1.

**Fix.** It first asks whether that ID has written the key. If so it reads the body, and the ledger answers 503, since the copy can't be told from a forked process's call ([order-6](order-6.md)). It holds once the cluster has version 12.

**Test.** `test_a_proxys_copy_of_a_conditional_write_is_not_told_that_it_failed`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros record-6`.

**Cost.** None beyond record-4's.
