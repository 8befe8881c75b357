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

1. **`simulator 5 --rot` fails,** and 17 of the 18 tests in `seeds` pass. Five nodes crash just after two others have found rot. Those two then rebuild for 12 s, and the change takes 12.8 s against a bound of 11.9. Seeds 0 to 23 pass without the patch. We don't know whether it is the cause, or has only changed what the seed draws: run some hundred seeds on both.
2. Run `scripts/pin`. The pins of the messages are stale.
3. Build it, and run clippy and all tests. It has been rebased twice since it was last built. The recovery suite, the judged workloads, the simulator's storms and the rolling upgrade never ran with it, and its real-time tests were not stressed.
4. Measure `big-slices` and `hard-disks` on a quiet machine. **The patch shortens the bound** on the strength of counted seeks alone.
