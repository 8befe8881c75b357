# read-flood: a flood of whole reads on full processors leaves few served

**Found by** the measurements of [admission](../admission.md). **Fixed.**

**How it shows.** 200 reads of 20 MB are offered each second, by clients that hang up after 10 s. Most of those that are let in never finish. One run each, on a busy machine:

| nodes | cores | eight clients, MB/s | the flood |
| --- | --- | --- | --- |
| 100 | 4 | 1,008 | 1,071 |
| 400 | 4 | 365 | 41 |
| 30 | 1 | 296 | 64 |

**Cause.** In a crowd a read begins with a small piece, under a slot for its whole stripe. On a starved gateway its reader then looks slow, so the slot ends early, and counts as a quick stripe. The limit rose to 16 GB, and hundreds of reads shared the core in small pieces.

**Tried.** Counting such a slot only if it is late kept the limit under 3.5 GB, and served 38 MB/s of 318. Also scaling its delay to the whole stripe served 45 of 326. So something else still hides the delay. [The patch](../patches/read-flood.patch) applies to a95707a0.

The door has a part in it too. It counts a read by its next piece only, so it lets in as many reads as pieces fit, and each then waits the target time for every piece. In virtual time, with ten times the capacity offered, 659 reads were served with one turn each, and none with 64.

**Fix.** What hid the delay was the sending, which no slot covered, and which was all put down to the reader. Now a download [measures the queue for a processor](../../crates/client/src/reader_clock.rs) whenever a frame has waited,
by yielding once, and blames the reader only for the rest. A reader that keeps up has its turn until the stripe has been sent, and the gateway's share of that time counts as delay.
So pieces stay large, each read counts once, and the door refuses the excess.

On 30 nodes and one core of a busy machine, one run each of the dev profile:

| | eight clients, MB/s | the flood | served; 503; timed out |
| --- | --- | --- | --- |
| before | 231 | 9 | 18; 1,859; 4,123 |
| after | 219 | 179 | 286; 5,714; 0 |

**Left.** Readers who share one saturated link all look slow, and are all let in.

**Tests.** `a_flood_of_reads_is_served_at_capacity_however_small_their_pieces` runs the real door, limit and clock in virtual time, and stands in for the download.
`tests/regression/overload/a-flood-of-whole-reads-leaves-few-served.py` runs the real program.
