# C7: by arithmetic, a storm on the grid asks more seeks of a hard disk than the bound has time for

**Fixed,** for decodes by reading on, and for sums by the bound. The entry's other parts are fixed: [the lookups](ledger-5.md) and [the scans](change-7.md).

**How it shows.** Only in arithmetic, and on a model of a disk that seeks in 8 ms and reads 200 MB/s. An upload through eight gateways leaves pieces of 130 KB, and a helper seeks for each that it is asked for.
With pieces of 800 KB the bound holds. The change says that it is late, and nothing is lost.

**Cause.** A disk's timed rate allows for two seeks in each 2 MB, whatever its pieces are.

**Fix,** for decodes. They go in the order of the stripes' numbers, and a file has one lease's extents in about that order. So if a piece nearby has just been wanted, a hard disk [reads the 2 MB around](../../crates/store/src/read_on.rs) the next into the page cache.

| share of a helper's pieces that decodes ask for | 0.01 | 0.02 | 0.05 | 0.1 | 0.2 | 0.5 | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before, in T | 0.03 | 0.10 | 0.33 | 0.60 | 1.15 | 2.72 | 5.21 |
| now | 0.03 | 0.11 | 0.46 | 0.78 | 1.11 | 1.16 | 1.18 |

That is the real store on the model, whose page cache forgets nothing. No real disk was tried.

**Sums.** Healing had 1.5 T, and 0.3 T more for 20 million blobs. These are the plans for 400 extents, with n = 1,000:

| shards lost at once | 15 | 30 | 40 | 50 | 60 | 70 | 80 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| share of the pieces that sums ask for | 0.08 | 0.19 | 0.28 | 0.36 | 0.38 | 0.18 | 0.04 | 0 |
| and decodes | 0 | 0.02 | 0.04 | 0.11 | 0.27 | 0.62 | 0.82 | 0.89 |
| T, before | 0.4 | 1.1 | 1.7 | 2.5 | 3.4 | 4.2 | 4.5 | 4.6 |
| T, now | 0.4 | 1.1 | 1.8 | 2.7 | 3.1 | 2.1 | 1.4 | 1.2 |

So with about 4 to 7% of the shards lost the change was still late, by up to 3 days at 16 TB.
Now [the bound has 0.53 seeks for each extent](../long-runs.md#the-bound), and `epoch plan` says when short extents are why a change may not fit. Sums are no faster.

| considered for sums, and not built | why not |
| --- | --- |
| read around their pieces too | each holder asks at its own pace, so the cache would have to last for hours. And it would slow the sums of an ordinary week, which the first table shows for shares of 0.05 to 0.1 |
| decode where a sum would do | it takes over twice the traffic, on flash too, since holders must agree on the plan |

**Tests.** `a_storms_decodes_take_a_hard_disk_little_more_than_one_scan`, `a_piece_that_is_wanted_alone_is_read_alone`, and `the_bound_has_time_for_a_hard_disks_seeks_in_a_storm_on_the_grid`.

**Cost.** Up to 0.2 T more where few stripes are decoded. An editor may wait behind a read of 2 MB, as it does behind a copy's.

**An independent check** read the fix, and changed nothing. The 2 MB are only advice to the page cache, whose errors are ignored. Each sliver is still read and checked by itself, so a bad sector nearby costs no other.
The advice counts as no bytes, and only reads of 1 MB or more are timed, so the disk's rate is measured as before. Not measured: a real disk may try a bad sector again for each piece of its 2 MB, and a page cache that is too small would have them read again.
