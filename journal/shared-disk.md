# Why uploads collapse on the test machine's disk

*The cause given here is probably wrong. It looks like fresh memory that was slow, and not the disk: [page-cache](page-cache.md#bounding-it).*

**The problem.** In about one `storm-400` in three, the median upload slowed 6 to 9 times during the change while reads
didn't move. Uploads flat out reached two thirds of the disk's rate, and seemed slower than the baseline's. We suspected
healing's small commits, the holes punched at a release, and stragglers that miss writes and then heal them.

**It was none of those.** The virtual disk takes 14 to 22 GB at about 2 GB/s, and then 350 to 500 MB/s. Its flushes take
a few milliseconds however much precedes them, so the fast part is presumably its host's memory. A storm has written 14 GB
just as its change begins, and goes on at 300 MB/s. The store is unchanged.

All figures are from four idle 32-core virtual machines, A to D, each with one disk (ext4, no journal), whose hosts had
other tenants. `scripts/watch-disk` (at b2838ed) prints the disk's counters beside the uploads' latency. Latencies are p50/p99 in ms.

## How we know

- **`dd` does it** (B). Direct and synced, a GB at a time: 1,155 to 1,937 MB/s for 21 GB, then 532, 470, 438, 474, 411,
  380, 354, 351, 356.
- **A bare writer does it** (D). `scripts/pace-disk` (at b2838ed) writes a storm's bytes at a storm's pace to one file. In one run its
  median delay was 115 ms for 20 s and then climbed to 1,301. In the other it was 24 ms until the last 5 s, and then 136.
  The first was on memory that the machine had never touched, which slows a writer too (below).
- **In a collapse we ask no more of the disk, and it gives less.** Seed 2 on C, in bins of 4 s:

  | | MB/s | writes a second | ms for each | disk busy | stolen CPU | median upload |
  | --- | --- | --- | --- | --- | --- | --- |
  | calm | 204–365 | 9,900–13,300 | 2.5–3.3 | 37–51% | 0–1% | 79–203 |
  | change | 223–401 | 2,800–8,300 | 9.5–32 | 69–100% | 0–2% | 345–2,700 |

- **Healing costs the disk little.** In a good run (seed 4 on A) the calm wrote 284 MB/s in 10,600 writes and 250 flushes
  a second, and the change 330 MB/s in 11,600 and 290. Holes are punched only as the change ends.
- **On tmpfs the change can hardly be felt:** 42/143, and then 52/150.

But `calm-400`, the same traffic with no change, did not meet the slow disk in either of its runs (B). Nor did B's storm.
The release was [timed on a disk that never slowed](benchmarks-0.1.md), and none of its eight storms or twelve handoffs collapsed. That fits, but it is no cure.

**A second cause is stolen CPU.** Healing takes about 8 cores. Once (seed 1 on A) the host then withheld 24 to 38% of all
the processors' time, and reads slowed as much as uploads.

## Every run of storm-400

| machine, seed | design | calm | change | ratio of p99s | the machine during the change |
| --- | --- | --- | --- | --- | --- |
| A 1 | as it is | 96/369 | 404/1,974 | **5.3** | up to 38% stolen |
| A 2 | | 104/294 | 200/691 | **2.4** | up to 23% stolen |
| A 3 | | 106/356 | 305/1,728 | **4.9** | slow disk: up to 20 ms a write |
| A 4 | | 114/323 | 161/531 | 1.6 | up to 12% stolen |
| B 1 | | 104/411 | 159/440 | 1.07 | not watched; profiled |
| C 1 | | 96/367 | 143/394 | 1.07 | up to 5% stolen |
| C 2 | | 115/338 | 1,195/3,798 | **11** | slow disk: up to 32 ms a write |
| C 1 | allocate | 97/323 | 157/530 | 1.6 | up to 4% stolen |
| C 2 | allocate | 91/287 | 197/687 | **2.4** | up to 11% stolen |
| C 1 | evict all secondaries | 136/687 | 163/541 | 0.8 | 10,000 reads a second; disk 61–80% busy |
| D 1 | evict long ones | 91/456 | 130/364 | 0.8 | quiet |

## Uploads flat out

`peak` and `ingest` write 19 GB. While the disk is fast they keep it 97% busy at 1,700 to 2,250 MB/s, which is as fast as
`dd` (1,433, 1,515 and 1,943) and is 700 to 930 MB/s of uploads. Then each design gets the same 450 MB/s. So the result says
when the disk slowed: 797 MB/s in the one `peak` where it never did, and about 410 or 540 otherwise. Ceph writes 11 GB for the
same uploads, which is less than the disk has ever taken at speed. That probably explains the baseline's one fast `ingest`
too, but we didn't run it again.

## What we tried

Commit 97dc5c3 has the contenders, chosen with `STORE_WRITES`, and 8b0ba8b the best of them in full.

- **Evict long ones** (`long-backlog`): drop runs of secondaries of 256 KiB or more from the page cache once they are synced,
  if more uploads are waiting.
- **Evict everything** (`everything-backlog`), on the same condition.
- **Evict all secondaries** (`secondaries`), always.
- **Allocate** (`allocate`): segments of a sixteenth of the store, at least 2 MiB, allocated in advance.

| | as it is | evict long ones | evict everything | allocate |
| --- | --- | --- | --- | --- |
| `peak`, MB/s up | 797 (A); 491; 543 (D) | 547; 551 (D) | 514 | 534 |
| `peak`, MB/s down | 3,892 (A); 4,028; 4,193 (D) | 4,054; 3,981 (D) | **3,193** | 4,174 |
| `ingest`, MB/s | 544 (A); 404; 389, 431 (D) | 416; 463, 413 (D) | | 411 |
| `ingest`, CPU s for each GB | 18.8 (A); 18.7; 21.1, 20.4 (D) | 18.3; 19.6, 20.4 (D) | | 18.2 |
| the same on untouched memory | 29.9 (B, profiled); 31.1 | **26.5** | **24.8** | |
| and its MB/s | 337 (B); 369 | 409 | 370 | |
| bytes stored for each byte | 2.40 | 2.40 | 2.40 | **2.47 to 2.50** |

Those without a letter are from C. And the uploads of `handoff-20`, calm and then in the change:

| machine, seed | as it is | evict long ones |
| --- | --- | --- |
| C 1 | 54/202, 223/**1,730** (slow disk: up to 31 ms a write) | 55/212, 72/232 |
| D 1 | 37/130, 46/166 | 44/145, 50/153 |
| D 2 | 41/129, 44/164 | 36/113, 48/**672** |
| D 3 | 46/168, 50/168 | 42/153, 43/178 |

**None was kept.** Evicting pays only where the virtual machine touches memory for the first time, which is what the 34 s of
[the upload's profile](upload-path.md) were. Otherwise it is within the noise. It makes a rebuild read from the disk, which at
the height of a change was then 28 to 36% busy instead of 18 to 22%, and we can't clear it of that p99 of 672 ms. Allocating
saved 16% of a calm's writes on 400 nodes, but no latency, and cost up to 4% of the space.

### What a commit costs

`scripts/syncs.c`, as of be0d383, appends and syncs flat out, with a file for each thread. On A, with its disk fast:

| | 400 × 68 KiB: commits a second | writes for each | CPU s for each GB | 20 × 2 MiB: MB/s |
| --- | --- | --- | --- | --- |
| through the cache, as we do | 13,193; 13,485 | 3.2 | 10.5; 9.9 | 2,400; 3,092 |
| allocated in advance | 16,149 | 2.4 | 5.9 | 3,263 |
| over zeros | 16,080 | 2.1 | 5.8 | |
| direct | 15,979 | 2.7 | 4.1 | 2,028 |
| direct and allocated | 19,607 | 2.1 | 2.5 | 2,136 |

The three writes are, we take it, the data, the inode and a block of extents. Flushes merge, 25 commits to each. Later repeats
of the first row gave 9,430 and 9,149, and 3,890 on the slow disk, which is little more than 400 nodes need in a calm.
Direct writes suit small commits, but leave nothing in the cache for editors ([page-cache](page-cache.md)), so we didn't
build them again.

## Left as it is

- **Scrubs on a shared disk** slowed uploads too, and still do, though they now make [far fewer reads](scrub.md).
- **Healing doesn't yield to a slow disk,** beyond letting uploads pass. It is about a seventh of a storm's bytes.
