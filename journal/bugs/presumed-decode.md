# presumed-decode: one refused decode made a holder fetch whole stripes, and its change late

**Found by** the simulator, in seed 4 of `all-leave-in-order`. With the fix of [stripes-6](stripes-6.md), new holders received 1.18 bytes for each that they stored, of at most 1.15.
Without it they had received 1.14, and passed. But the change had then taken 263 s of a bound of 165, which that storm didn't judge.

**Cause.** The whole fleet was being replaced at a low rate, and a holder went round a successor that seemed slow. It had presumed that this node's shards had no other copy, and asked for a decode.
The decoder asked their previous holder, found that sums would do, and refused.

Such a refusal has the pass begin again, and ask everyone. But a volume that has got nowhere for 30 s answered any failure by fetching the whole stripe, and this one had waited that long for the leavers' successors. At that rate a stripe takes a minute.

**Fix.** A holder decodes a stripe alone only once its pass has asked every node what it has. A pass that fails does that at once, so the last resort still comes in the same pass.

| seed | bytes received for each stored, before and after | seconds after, of 165 |
| --- | --- | --- |
| 4 | 1.18, 1.02 | 89 |
| 6 | 1.18, 1.02 | 87 |
| 8 | 1.10, 1.02 | 95 |

**Test.** `new_holders_receive_little_more_than_they_store_whichever_leavers_crash`, which now also holds each change to its bound. It was not shown on real processes.

**Cost.** Where only the last resort helps, it comes after one more round of queries.
