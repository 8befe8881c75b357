# simulator-6c: with the archive profile at a few KB/s, new holders receive 1.3 times what they store

**How it shows.** `scripts/simulate 1 --storm all-leave-slowly --shards 1000 --tolerate 75 --grid-column 10` gave 1.31, where 1.15 is promised. The whole fleet is replaced at about 3 KB/s, and five leavers crash.
The change finished within its bound, in 515 s of 617. The five rebuilders were shown as making no progress for a minute.

| the same storm, seed 1 | received for each byte stored |
| --- | --- |
| n = 1,000, f = 75, columns of 10 | **1.31** |
| the same at four times the rate | 1.09 |
| n = 200, f = 15, columns of 10 | 1.09 |
| n = 1,000, f = 100, columns of 5 | 1.04 |

**Cause.** The excess was about 13 MB, on 42 MB stored, and no request had failed. As in [simulator-6b](simulator-6b.md), rebuilders that wait for others' copies kept asking what they have.
Their pauses could grow to a batch's time, which is 43 s here, but began at 0.2 s.

**Fix.** Such a pause is as long as a batch takes from the first, or as long as the bytes that are waited for if those are fewer. So a rebuild may begin that much later.

**Test.** `with_the_archive_profile_new_holders_receive_little_more_than_they_store_at_a_low_rate` runs that command. It takes 74 s of a core.
