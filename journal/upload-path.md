# The upload's path

**The problem.** On one idle 32-core machine the first measured build was level with Ceph on calm
uploads (p50 69 ms), and one 4 GB download reached a quarter of the cluster's peak. The figures here
are from single runs on a shared machine; [docs/benchmarks.md](../docs/benchmarks.md) has the careful ones.

## Where the time goes

A profile of 8 GB uploaded and read back on disk, 20 nodes, in CPU seconds:

| | all | of which |
| --- | --- | --- |
| the gateway | 48 | copying 8.0, zeroing fresh pages 6.3, BLAKE3 5.6, AES-GCM 2.2, the code about 3 |
| nodes' writer threads | 47 | **zeroing fresh pages of the page cache 34**, copying into them 2.9, checksums 1.9 |
| nodes' other threads | 25 | copying 3.2, AES-GCM 2.0 |
| the closing `fsck` | 13 | |

The erasure code is not the cost. On these virtual machines a page that the guest hasn't touched
lately is very slow to touch, and every byte written goes through one.

## What changed

- **The content ID is hashed beside the transfer.** It is the one thing that can't be split by stripe,
  and it ran on the task that also moved the bytes. One download went from 1,250 to 1,990 MB/s.
- **Seven stripes of an upload in flight, not five.** One upload went from 970 to 1,280 MB/s, and the
  gateway's peak from 660 to 690 MB.
- **The last stripe is certified in the transaction that records the blob.** That is one sync of the
  ledger less for each upload. We did not time it apart.
- **A gateway keeps freed memory for 10 s,** so that a pause doesn't cost it the faults again. Nor this.

## What we left

- **Dropping secondaries from the page cache once they are synced** would reuse half of those pages, and
  is the largest saving in sight. But a storm reads every secondary, and on a machine whose nodes share
  one disk that would come out of the uploads' time. The main job won. Not built.
- **Each node's slivers are copied into a buffer of their own,** 2.36 bytes for each byte. Slices of one
  buffer would save that, but then one frozen node would pin every stripe for the 3 s that it takes to
  notice.
