# A change within the week on 30 TB disks

Issue 90 is built but **not merged.** It is in [a patch](patches/hard-disk-week.patch), which supersedes `small-blobs.patch` and has a journal page for each part.

| item | in the patch | measured, once each, on emulated disks and a crowded machine |
| --- | --- | --- |
| 1 | A folder's small blobs share extents on hard disks | A change of frames took 10.0 s, of masters 11.2, and of frames on 8a78b3d5 29.1. A stayer's seeks fell from 1,530 to 282 |
| 2 | A copy's run is one step, and the bound charges one seek for a piece | A newcomer's seeks fell from 1,018 to 744. **The fill ran at 64 MB/s against 61, and the bar is 100.** An upload's cost is counted, and not cut |
| 3 | A new holder takes the record of edits from a node | |
| 4 | `epoch plan`, `status` and an alert forecast the fill | By the formula, 40 PB needs 2,670 disks, 69% full. The bound is 6.0 days at 100 MB/s, and 7.7 at 70 |
| 5 | [D12](bugs/D12.md). Sparse files are not merged | |
| 6 | Nothing | |

It brought [stale-removal](bugs/stale-removal.md) to light, which has been fixed without it.

## Before it can be merged

1. Have [the fix for seed 5](#why-seed-5-was-late) checked, and give it a simulated scenario that fails without it. Then close [two-waits](bugs/two-waits.md).
2. Run `scripts/pin`. The pins of the messages are stale.
3. Run clippy and all tests. Since its rebases only the simulator has been built. The recovery suite, the judged workloads, the simulator's storms and the rolling upgrade never ran with it, and its real-time tests were not stressed.
4. Measure `big-slices` and `hard-disks` on a quiet machine. **The patch shortens the bound** on the strength of counted seeks alone.

## Why seed 5 was late

With the patch, a change in `simulator 5 --rot` took 12.8 s against a bound of 11.9. **The patch only shifted the draws onto an older weakness,** [two-waits](bugs/two-waits.md).

The seed uses Red Stuff, with n = 31 and f = 10. Five nodes crash just as two others, n0 and n1, find rot. This is from its log, and from breakpoints on the writes and decodes of repair.

| seconds after the switch | n0 and n1, in volumes 2 and 3 |
| --- | --- |
| 0.7 to 0.9 | They rebuild what they can. Some columns' checksums are on no node that is left |
| to 6.6 | Their passes write nothing. They ask for lost checksums only after 4 s without progress, and the pauses between passes have grown to 2 s |
| 6.6 to 6.9 | Survivors decode the checksums, and slivers are written. That is progress, so the 4 s begin again |
| to 12.3 | Their passes write nothing again |
| 12.3 to 12.7 | They ask again, and finish |

So 11 of the 12.8 s are two waits. Volume 1 needed one, and took 5.9 s.

| suspect | why it isn't the cause |
| --- | --- |
| The shorter bound | 11.5 of its 11.9 s are the fixed part, which the patch leaves alone. We didn't work out what the other 0.4 s would have been without it |
| Whole-run copies | n0 and n1 copied nothing, and the one newcomer was done in 53 ms |
| Handing edits on | The change finished 0.13 s after n0's last repair |

Without the patch, seeds 0 to 149 all pass, so none of those shows the weakness by itself. That it is older rests on the trace: the patch had changed only a comment in `node/src/heal`, and 8a78b3d5 has the same wait.

**The fix, in the patch.** Once a survivor has given a volume's repair lost checksums, later passes ask at once.

- To test the idea on the same history, we lifted the wait in the failing program with a debugger, from the end of volume 1's repair on. The change then took 9.9 s.
- With the fix, seeds 0 to 47 of `--rot` pass, and so do `loses-column`, `loses-column-at-rate` and `loses-column-and-survivors`. **That doesn't prove it:** since the rebase seed 5 draws another history, from its first second on.
- The fix's unit test has not been compiled.
