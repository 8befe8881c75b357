# E8: on crowded machines Red Stuff's repair took more than 1.25 times the traffic

**Open.** A fix was built, and was not enough.

**How it showed.** With 2,000 nodes of about 45 MB each, 9 or 17 to a core, rebuilders [received](../benchmarks-machines.md#2000-nodes-on-machines-of-one-core) 1.29 and 1.83 bytes for each that they rebuilt.

**Cause,** by inference. Each of some 1,800 helpers then gives only about 25 KB, and inventory queries and calls that are made again after a timeout don't shrink with that. It is [C5](C5.md) in a milder form, and has the same fix to try.

**What was tried.** C5's scenario with blobs of 1 MB, counting what the successors received. With 20 blobs it was 1.05 on a free machine, and 1.05 and 1.20 on the crowded one. With 3 it was 1.09 to 1.19, on five seeds.
With a third fewer packets the successors were never ready, which is C5's own test. No setting gave the symptom between the two.

**An independent check** got it with more helpers, and no crowd. With 100 nodes and one blob of 1 MB it is 1.48, with three 1.27, and crowding changes neither by over 0.01. With 50 nodes and one blob it is 1.12.
So what each helper costs, whatever it gives, is enough. Whether crowding added to it on the real machines is not shown.

**The fix that failed.** In that test a rebuilder stores 23.9 KB, and receives 11.6 KB more. Those are three replies from each of some 90 helpers, of about 45 bytes each, of which 36 are the frame's header and TLS's:
one to the inventory query, and one for each axis. So Red Stuff was made to do as the grid does, and ask only the nodes that the roster shows in doubt.

| bytes received for each rebuilt | one blob | three |
| --- | --- | --- |
| as shipped | 1.49 | 1.27 |
| without the query | 1.31 | 1.19 |

The test still failed. It was not kept, since it changes every repair under Red Stuff: a rebuilder would no longer see others' missed writes, by which it puts the weakest stripes first. Nor could it mend what the real machines showed.
A helper gave 25 KB there, beside which these replies are small, and handshakes are not counted as repair. That leaves symbols that were asked for again, which is [C5](C5.md).

A [lost column](change-23.md) also takes more than is promised, since each stripe is then fetched whole, once.

**Test.** `a_rebuild_from_many_small_helpers_takes_little_more_traffic_than_its_size`, which is expected to fail, or `scripts/simulate 1 --red-stuff --crowd small-nodes`.

**The entry's other two parts break no promise.** The guarantees at 6b9345b give no figure for what a small range reads on the grid, nor say that repair's writes pass the disk's scheduler. Those writes are [timed](C4.md) now.
