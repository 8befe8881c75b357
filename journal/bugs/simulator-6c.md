# simulator-6c: with the archive profile at a few KB/s, new holders receive 1.3 times what they store

**How it shows.** `scripts/simulate 1 --storm all-leave-slowly --shards 1000 --tolerate 75 --grid-column 10` gave 1.31, where 1.15 is promised. The whole fleet is replaced at about 3 KB/s, and five leavers crash.
The change finished within its bound, in 515 s of 617. The five rebuilders were shown as making no progress for a minute.

| the same storm, seed 1 | received for each byte stored |
| --- | --- |
| n = 1,000, f = 75, columns of 10 | **1.31** |
| the same at four times the rate | 1.09 |
| n = 200, f = 15, columns of 10 | 1.09 |
| n = 1,000, f = 100, columns of 5 | 1.04 |

**Cause.** At half of the bound, copying [gives way](handoff-2b.md), and drops the calls that are under way. At this rate a batch takes 43 s at each end, and a holder's last two were a third of its bytes. It fetched those twice.

**Fix.** Such a call has the time that a sound source needs for four batches: a quarter of a second at 2 MB/s or more. The storm then gives 1.05.

**A wrong guess** was that waiting rebuilders ask too often, as in [simulator-6b](simulator-6b.md). With a whole batch's time for their first pause it was 1.28, and that was not kept.

**Test.** `with_the_archive_profile_new_holders_receive_little_more_than_they_store_at_a_low_rate` runs that command. It takes 74 s of a core.
