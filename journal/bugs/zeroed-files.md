# zeroed-files: to heal 10 MB of zeros took 200,000 requests of the disk

**Found by** the full test run on a slow disk, in `a_clean_fsck_is_true_however_files_were_wrecked`: no `fsck` was clean in 90 s.

**Cause.** Nothing was stuck. The test's ten nodes share a disk that takes about 4,000 requests a second, and its time is their number.
Zeros count only between two reads of the identity, so each finding takes four requests. The store made one for every sliver and every block, and again each time that healing looked at the same header or record.
Beside that, every node probed 512 files in each spot check. Those come every 3 s with the tests' `--dead-after`, which alone is 1,700 requests a second.

**Fix.**
- Zeroed slivers that were read together are read again together. A walk of the log reads a run of blocks that make no sense 256 KB at a time.
- Zeros that have been confirmed in a slice file or a `log-N` are not confirmed again. They are, before anything that was set aside is freed.
- A repair doesn't have a record examined again that has already made no sense.
- On flash, spot checks that come more often than every 10 s share the probes, unless one finds something.

| requests for 800 zeroed slivers | before | now |
| --- | --- | --- |
| a scrub | 3,213 | 41 |
| a start | 3,255 | 72 |
| healing, one at a time | 34,600 | 1,349 |

**Tests.** The four in the store's `tests::zeroed`. The cluster's test is unchanged, but prints what each `fsck` found.

**Cost.** Up to 1 MB of memory. With a `--dead-after` of under 10 s, one zeroed file among hundreds is noticed as late as with a longer one.
