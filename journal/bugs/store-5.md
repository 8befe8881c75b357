# store-5: a lost index cost a file after a torn append, and vouched for holes

**How it showed.** If the trailer of an unfinished append had reached the disk and its table hadn't, all the file's slivers went: in 9 of 200 power cuts.
And a trailer named slivers that had been punched out since, so they were claimed, and a put of one was acknowledged and not stored. (This was also A7.)

**Cause.** Any trailer that parsed was believed.

**Fix.** A torn table is [pieced together](store-6.md) like any lost one. Every adopted file is [audited](store-2.md) before the node starts, which forgets slivers in holes.
On a hard disk the last 16 MB of each file are then read, for slivers that were torn: about 128 files before the start, and the others after it.

**Tests.** `lost_index.rs`.

**Cost.** By arithmetic, for 20 TB: a start without an index takes a third seek for each file of a hard disk, 8 minutes where it took 5, and about an hour
of background reading follows. On flash it reads all the entries. Deleted slivers that are found to be holes count in `shardtide_rotten_slivers_total`.

**An independent check** read the adoption of torn and punched files, ran the soak and the power cuts over it, and found nothing.
