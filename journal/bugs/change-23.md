# change-23: under Red Stuff, the loss of a whole column made a change late

**How it showed.** `scripts/simulate 9501059 --rot` on 792a0ca, one seed of 2,000: a change took 15.9 s, of a bound of 12. That seed had two epochs' faults at once, but the same happens within f.
Seed 9502066 took 24.3 s of 22.9, with 2f shards down at once. It looks like the same at a limited rate, but was not traced.

With n = 1,000 and shards lost at random, a volume's chance is 1 in 500 if f are lost at once, and 1 in 7 million in the brief's week, with 1.5% lost. That is arithmetic.

**Cause.** Five evenly spaced shards carry each other's checksums. If all five are lost, what is rebuilt from symbols can't be checked, so their new holders fetched and decoded every stripe of the volume, and went by its root.

1. They did that for one stripe at a time, each with its round of calls and its write.
2. A stripe is about 0.4 n times what one shard keeps of it, and the bound has no time for that.

**Fix.** Only the checksums take a decode, so [the survivors make those](../../crates/node/src/heal/redstuff/lost_checksums.rs). Each stripe has its own survivor, who checks it against the root, and keeps the answer for the column's other holders.
They then rebuild from symbols as usual. If that fails they still decode for themselves, now sixteen stripes side by side. Nothing is asked before the point at which they used to do that.

**The bound is unchanged.** The decodes read n − 2f primaries once, which is about half of what a helper has of the volume. With the scan for symbols that is 1.5 T, of the 2.8 that healing has.

| `--red-stuff --failed-holder`, seed 1 | before | now | bound |
| --- | --- | --- | --- |
| `loses-column`: 500 small stripes | 16.7 s | 7.5 s | 14.5 s |
| `loses-column-at-rate`: n = 50 | gave up on all five at 485 s | 99 s | 243 s |
| `loses-two-columns`: n = 100, with a small cache | not run | 115 s | 243 s |
| `loses-column-and-survivors`: three survivors fail meanwhile | not run | 104 s | 243 s |

| what else was considered | why not |
| --- | --- |
| keep unchecked slivers | it could store wrong ones |
| share the decodes among the five | 4 T at n = 50, and 85 T at 1,000 |
| a longer bound | it is told beforehand, so every change would have it |
| try three survivors, as the grid does | three neighbours that had failed made the holders decode, and one seed took 238 s. Now only those that refuse are counted |

**Tests.** `the_loss_of_a_whole_column_makes_no_change_late`, `the_loss_of_two_whole_columns_makes_no_change_late`, `survivors_that_fail_while_they_decode_a_columns_checksums_make_no_change_late`,
`small_stripes_that_have_lost_a_whole_column_make_no_change_late`. None has the archive's size.

**Cost.** Protocol: one call, `DecodeChecksums`. A survivor keeps up to about 10 MB of answers.

**Limits.** Each pass of up to 30 s first waits 4 s, in case a checksum turns up. The survivors together fetch each stripe once, where each of the five did, so such a rebuild still takes far more than [1.25 times](E8.md) its size in traffic.

**An independent check** found that a survivor kept its roster after a failed decode, so it could refuse for a minute after nodes had moved or come back, and leave the holders to decode. It now drops it, as [the grid's decoder does](moved-holder.md).
`a_survivor_that_fails_to_decode_checksums_asks_for_the_roster_again` failed before. The rest is by reading. An answer depends only on the stripe and its root, so a superseding switch can't make it wrong.
A caller can't choose the root, and the answers that are kept and the decodes in hand are both bounded. A false or short answer fails the rebuilt sliver's check, and the holder decodes for itself.
A survivor that lies can do no more than a helper in the column always could.
