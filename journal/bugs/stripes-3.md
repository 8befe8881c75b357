# stripes-3: slow disks were called hung, and a handoff became a rebuild

**Found by** an independent test of stripes and repair.

**How it showed.** Every disk read 5 MB/s, and the plan knew it. The leaver logged that its disk had not answered, and the change sent 3.1 times what was planned.

**Cause.** Its successors' batches queued for over 5 s, and the watchdog counted that wait.

**Fix.** That of [stress-3](stress-3.md): a disk that ends one read after another has not hung.

The false alarm had also sent successors round a lone slow leaver within seconds. Without it they would wait for [half of the bound](handoff-2.md), and until at most f shards were moving, which is too long with read-back turns.
So copying now gives way after a quarter of the time, and at least 20 s, if at its pace it would take over twice the bound. That is tried once in a change, and lasts while rebuilding is the faster.

**Tests.** `a_leaver_whose_reads_queue_is_copied_and_not_rebuilt`, `a_long_queue_for_a_disk_that_answers_is_no_hang`, and `scripts/repros stripes-3`, which now sends 1.00 times the plan.
`a_leaver_that_trickles_is_gone_round_in_time_though_over_f_shards_move` is for the lone slow leaver.

**Cost.** Such a leaver is gone round later than it was, though within the bound. Outside a change, a source that is slow but answers is waited for.
