# A master, up and down

**The problem.** On an idle machine [the work on copies](bytes.md) didn't show: a put of 64 MB took [0.99 of b7cba580's processor time](change-figures.md), and 1.06 of its time.

**We found three waits, and no way to cut the processor time.** One `get` of 4 GB went from about 3.8 s to 2.8, and the bar is 1.9.
A lone put of 64 MB took half as long in one trial, which has not been repeated with a release build.

## The profile

`perf` on lone requests of 64 MB: a dev build of a2989d83, 20 nodes, tmpfs and a busy machine. Figures are CPU ms for a GB. The floor is 2,300 to 2,800 for a put, and about 1,000 for a get.

| | put: gateway | nodes | get: gateway | nodes |
| --- | --- | --- | --- | --- |
| tmpfs | | 1,370 | | 480 |
| the rest of the kernel: sockets, wakings and timers | 1,680 | 860 | 940 | 580 |
| copies outside the kernel | 600 | 90 | 180 | 120 |
| BLAKE3 | 490 | | 430 | |
| AES-GCM | 380 | 220 | 100 | 140 |
| CRCs | 70 | 260 | | 90 |
| the codes | 460 | | | |
| all else | 560 | 910 | 260 | 280 |
| in all | 4,240 | 3,710 | 1,910 | 1,690 |

**Half is the kernel's,** and the earlier work left that alone. All copies outside it are 9%, so what that work saved is about as much as one run differs from the next.
A third of tmpfs's share is at the ends of its locked sections, since 20 nodes write to one kernel at once. The gateway's cipher takes three times what it does in the cache.
We take it that the first pass over a buffer pays for fetching it, whichever that is, so removing a copy only moves the cost. The machine has no counters to prove it.

## The changes

1. **[CUBIC within the cluster](pacing.md).**
2. **Every stripe of a fast transfer gets [helpers](../crates/erasure/src/worker_pool.rs).** There were seven, and the first stripe took them all. One that began meanwhile was coded by one thread to its end,
   and the editor waited for that. This came in with [change 3](bytes.md#what-changed-and-what-each-gains) of the earlier work. Now there are up to 31, and a caller looks for help before each job.
3. **`get` fetches [five ranges at once](../crates/shardtide/src/transfer/download.rs),** of 32 MiB each, once the line has carried that much in a second and 256 MiB are left.
   They are written in order, since a partial file resumes from its length. So they hold up to 160 MiB, which an interruption loses.
   Nodes read ahead only for a request that covers half an extent, so ranges would have cost hard disks a seek for each stripe. They carry `Shardtide-Read-Ahead: true`, which we haven't timed on hard disks.
4. **An S3 body is [saved beside its MD5](overlap.md#s3),** and the JSON API's MD5 runs on another thread. The second was not timed.

## Each by itself

One `quick` build with switches ran on an idle machine of 32 cores, with 20 nodes, tmpfs and a Go client that only moves bytes.
**It is a poor measurement.** That build took half as much processor time again for a put as a release build has on such a machine, which probably exaggerates 2.
The host withheld processors after the first round, and a time limit cut runs short. So compare within a round. Rounds are parted by semicolons, and the last three rows each add to the third.

| | 16 clients, MB/s: up | down | lone, median ms: put of 64 MB | of 16 | get of 64 |
| --- | --- | --- | --- | --- | --- |
| as it was | 1,511; 1,435; 919 | 4,308; 3,863; 2,490 | 165; 181; 215 | 54; 52; 66 | 65; 64; 80 |
| CUBIC to the nodes | 1,505; 1,477; 1,073 | 4,490; 4,274; 2,797 | 175; 150; 222 | 55; 52; 65 | 67; 67; 73 |
| and on the gateway's port, which is 1 | 1,454; 1,532; 1,148 | 4,528; 4,469; 3,428 | 174; 161; 205 | 55; 49; 64 | 61; 53; 70 |
| CUBIC in the client | 1,511; 1,492; 1,203 | 4,564; 4,439; 3,299 | 163; 174; 235 | 44; 47; 62 | 56; 59; 68 |
| four gateways | 1,834; 1,691; 1,323 | 4,891; 4,698; 3,615 | 162; 217; 234 | 48; 86; 58 | 58; 83; 67 |
| 23 helpers, which is most of 2 | 1,840; 671 | 4,715; 2,110 | **87; 136** | 52; 70 | 44; 71 |

No row moved a put's processor time. The last two rows' second round had the most withheld.
On the busy machine, which has no idle core to help, 2 showed no gain in dev builds: 702, 262 and 277 ms for 64 MB, against 534, 269 and 384.

| one `get` of 4 GB, with 1, s | |
| --- | --- |
| one stream | 4.0; 4.2; 3.7 |
| five ranges | 2.7; cut off; 3.0 |
| three ranges | 2.7; cut off; 3.1 |

`dd` takes 1.8 s to write that much to tmpfs, and `get` then reads it back.

## Tried, and not kept

These ran between the rounds above, with no control beside them, so each has only the others to go by.

| | 16 clients, MB/s: up | down | lone get of 64 MB, ms | its CPU s a GB |
| --- | --- | --- | --- | --- |
| nodes read up to 2 MB from the cache without another thread | 1,287; 759; 1,237 | 3,956; 2,255; 3,663 | 66; 73; 68 | 3.9; 4.5; 4.3 |
| HTTP buffers of 1 MB | 1,337; 978; 1,235 | 4,103; 2,801; 3,593 | 62; 66; 70 | 4.5; 4.7; 4.8 |
| reading four pieces of 4 MB at once | 1,317; 916; 1,203 | 3,726; 2,578; 3,605 | 54; 68; 58 | 4.7; 5.1; 5.0 |
| 12 threads in the gateway, and nodes keep freed memory | 1,331; 969; 1,261 | 4,147; 2,646; 3,454 | 65; 77; 70 | 4.4; 4.8; 4.8 |

The first saves a tenth of a lone read's processor time and no waiting, and only where a node has dozens of shards. The third shortens a lone read by about an eighth, for more processor time.

## What is still missed

- **Small puts.** With 64 clients and 4 KB each, a put took 21 ms in the nodes and 4 in the gateway, under `perf` on the busy machine. In a second profile checkpoints were 42% of all, and compaction 7%.
  Each blob has an extent of its own, so each of its 1,000 slivers gets a header, a place in a table and an entry in the cache. Small blobs that share an extent should remove most of that.
- **`put -r` against s5cmd.** Only 4 bears on it, and only with `--to`. On the busy machine, once and before these changes, `put` was the faster: 8.0 s against 19.8 for 3,000 sidecars, and 9.5 against 10.2 for 500 frames.
  It used under half of s5cmd's processor time. So [the gap on an idle machine](folders.md) is probably its extra rounds and its second reading, which we keep. It is still not traced.
