# slow-fsck: `fsck` took six times as long on small blobs

**Fixed, but for its second reading. Found by** the [check of the promises](../promise-checks.md). It came with the fix of [A6](A6.md).

**Cause.** The check of parity had each node read one slice at a time. On flash a node's 50 slivers of a stripe lie side by side in its log, and each became a direct read of its own. The scrub had once made [the same mistake](../fsck.md#what-was-wrong-at-first).

**Fix.** On flash it reads a volume's slices together, as the scrub does. A hard disk has each slice in files of its own, and is read as before.

400 blobs of 50 KB on 20 nodes, with 1,000 shards of Red Stuff. Two runs of each, one program after another, at a load of about 500. So trust the counts, and not the seconds. 8a78b3d5 was a release build, and the others were lightly optimised.

| | the nodes' reads | the nodes' CPU s | the coordinator's | s |
| --- | --- | --- | --- | --- |
| 8a78b3d5 | 29,343; 25,579 | 6.3; 5.8 | 0.4; 0.3 | 18; 15 |
| before | 408,123; 414,045 | 43; 44 | 4.0; 4.0 | 104; 116 |
| after | 50,318; 69,627 | 20; 26 | 1.2; 1.5 | 26; 30 |

**Left.** It still reads everything twice, which A6 explains. Adding up all the extents' summaries would spare the coordinator a check for each, but a stuck bit that spoils two of them alike would then cancel out.

**Test.** `flash_reads_a_stripes_slivers_in_one_request`.
