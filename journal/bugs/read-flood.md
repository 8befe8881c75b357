# read-flood: a flood of whole reads on full processors leaves few served

**Found by** the measurements of [admission](../admission.md). **Open.**

**How it shows.** 200 reads of 20 MB are offered each second, by clients that hang up after 10 s. Most of those that are let in never finish. One run each, on a busy machine:

| nodes | cores | eight clients, MB/s | the flood |
| --- | --- | --- | --- |
| 100 | 4 | 1,008 | 1,071 |
| 400 | 4 | 365 | 41 |
| 30 | 1 | 296 | 64 |

**Cause,** in part. In a crowd a read begins with a small piece, under a slot for its whole stripe. On a starved gateway its reader then looks slow, so the slot ends early, and counts as a quick stripe. The limit rose to 16 GB, and hundreds of reads shared the core in small pieces.

**Tried.** Counting such a slot only if it is late kept the limit under 3.5 GB, and served 38 MB/s of 318. Also scaling its delay to the whole stripe served 45 of 326. So something else still hides the delay. [The patch](../patches/read-flood.patch) applies to a95707a0.

The door has a part in it too. It counts a read by its next piece only, so it lets in as many reads as pieces fit, and each then waits the target time for every piece. In virtual time, with ten times the capacity offered, 659 reads were served with one turn each, and none with 64.

**Test.** `a_flood_of_reads_in_small_pieces_leaves_half_of_the_capacity` is expected to fail. It runs the real door and limit, but stands in for the download, so a fix there must change its pieces too. On the real program it shows in some runs of `tests/regression/overload/a-flood-of-whole-reads-leaves-few-served.py`.
