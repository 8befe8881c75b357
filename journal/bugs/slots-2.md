# slots-2: steady slow readers held up small reads

**Found by** the test that found [slots-1](slots-1.md). No release had it.

**How it showed.** Beside 40 clients that each read a master at a steady 1.5 MB/s, a small read took 10 s.

**Cause.** A reader has one slot for a whole stripe, and lost it only if one frame took half a second. Eight that took each frame sooner filled the limit until their stripes ended.

**Fix.** It loses the slot once a piece has taken that long.

| the slowest of 20 small reads, in each run on four crowded cores | s |
| --- | --- |
| before | 10.3, 14.0 |
| b7cba580 | 1.2 |
| the fix | 0.9, 1.0 |
| tried: dropping the slot only at the end of a slow piece | 0.8 |
| tried: that, and no slot for a whole stripe in the next 8 MiB | 1.2 |

The first of those would keep it through a large first piece, and the second gained nothing.

**Test.** `scripts/repros slots-2`, which CI doesn't run. It has small socket buffers. With those of loopback a reader takes its bytes in bursts, and so lost its slot anyway.

**Left.** Beside 85 such readers at 300 kB/s, small reads took up to 0.9 s with or without the first of those changes, and 0.8 s in b7cba580. The guess is that they wait for memory, which a slow reader keeps for half a second.
The fix was not timed in a flood of reads, where a starved gateway may take fast readers for slow ones.
