# The upload's path

**The problem.** On one idle 32-core machine the first measured build was level with Ceph on calm
uploads (p50 69 ms), and one 4 GB download reached a quarter of the cluster's peak. The figures here
are from single runs on a shared machine; [benchmarks-0.1.md](benchmarks-0.1.md) has the careful ones.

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
  one disk that would come out of the uploads' time. The main job won, also after
  [it was built and measured](shared-disk.md).
- **Each node's slivers have a buffer of their own.** Slices of one buffer would spare the copy of the systematic
  primaries, but then one frozen node would pin every stripe for the 3 s that it takes to notice.

## Encoding on several threads

Clocks around each step of one client's uploads (1 to 64 MB, tmpfs) showed that encoding was the longest: 20 of 41 ms, against
9 to receive the bytes, 5 for the nodes and 4 for the ledger and its witnesses. It ran on one core of 32, made the slivers in two
matrices, and then copied them to the nodes' buffers.

Now the slivers are made in those buffers. Rows are extended apart from one another, and so are columns, so the work is cut into
jobs of 2 MB that write to different bytes of every sliver. Three runs each, in turn, with a load average of 130 to 600:

| | one thread | rayon's pool (65b90b6) | **four threads of its own** (90ce9a7) |
| --- | --- | --- | --- |
| one client: mean ms from its last byte to the quorum | 38, 31, 30 | 21, 18, 24 | 22, 18, 25 |
| one client: p99, ms | 159, 115, 135 | 149, 87, 133 | 108, 86, 101 |
| 16 clients: the gateway's CPU for 8 GB, s | 62, 60, 55 | 68, 63, 73 | 59, 60, 63 |
| 16 clients: MB/s | 1,425, 1,427, 1,542 | 1,319, 1,369, 1,247 | 1,481, 1,473, 1,302 |

The pool was as quick, but its idle threads yield and steal before they sleep: 3 of the gateway's 48 CPU seconds in a profile.
A stripe is big enough to pay for starting threads.

**Wrong guess:** that sparing the copy would show in the CPU time. The gateway waits for memory, and it still clears each
buffer before it fills it. The busy machine had no free cores, so these runs can't show a gain in the peak.

## Starting threads was the limit

**That choice was wrong,** and the busy machine hid it. On an idle one, 16 clients flat out kept only 14 of 32 cores busy, so the peak
was waiting, not computing, and a profile of CPU time could never say for what. Clocks around each step showed a stripe taking 25 ms to seal
and 50 to encode, several times its work. A profile of the time spent *off* the processor (`perf record --switch-events -e context-switches -c 1 -g`)
gave the reason: in 2 s of uploads the gateway's threads waited 29 s in `mmap`, `munmap`, `mprotect` and `madvise`. Starting or ending a thread
takes the lock on the process's memory map, nine times for each stripe, and we take it that those queued behind the others' faults on huge pages.

So the crew is a pool after all, but is woken once for each batch of jobs, not for each job. `ingest` on tmpfs, in turn on an idle machine:

| | MB/s | ms to seal a stripe | to encode it | the gateway's CPU, s |
| --- | --- | --- | --- | --- |
| threads of its own (9dc44d5) | 1,594; 1,646 | 25; 27 | 49; 51 | 63; 63 |
| **a pool** (2104828) | 2,177; 2,305 | 7; 8 | 18; 16 | 58; 55 |
| a pool, and 2.7 times the memory for stripes | 2,331; 2,255 | 7; 8 | 17; 17 | 54; 57 |

That machine has AVX-512 and GFNI. On one without them, the later comparison had this version at 1.39 times the baseline's peak, and an earlier one without the pool at 1.42.
The two didn't run side by side there, so the gain is shown on one machine only.

**Wrong guesses,** both tested first: that the bound on memory was the queue (2,138 and 1,664 MB/s with more, against 1,522 and 1,291, but
nothing once the threads were mended), and that BBR's pacing between our own processes was (1,747 and 1,778 with CUBIC, which we didn't
try again).

## What the processor does now

`ingest` on disk with the pool: 8 GB up, read back and checked by `fsck`, in CPU seconds. It is one run on an idle machine with AVX-512 and GFNI.

| | all | of which |
| --- | --- | --- |
| nodes, writing | 61 | **touching memory for the first time 48**, the rest of the write 7.5, syncs 2.0, checksums 1.6 |
| the gateway, uploading | 37 | the kernel's sending 7.4 and receiving 2.3, copies 7.4, first touches 4.5, the code 4.3, BLAKE3 2.2, AES-GCM 1.6 |
| nodes, receiving | 16 | the kernel's receiving 3.6, page faults and purges 3.5, copies 2.0, AES-GCM 1.2 |
| the gateway, reading | 14 | the kernel's sending 4.2 and receiving 1.7, BLAKE3 2.9, copies 1.3 |
| nodes, reading | 14 | the kernel's sending 3.0, reading files 2.7 |
| `fsck` | 17 | reading files 7.5, a copy 2.8 (since removed), checksums 0.8 |

First touches are the virtual machine's. It gives free memory back to its host, and getting a page again cost `dd` 2.6 s a GB, against 0.3 to 0.5 for
one that it had kept. The page cache grows by 19 GB in this run, and Ceph, which writes around it, pays none of that. On a real node the cache is
full, and reuses its pages. It would also explain why one build's CPU differs so much between runs, and between disk and tmpfs.
Apart from that no item is over 7% of the rest.

Three more tries, each three times in turn on an idle machine (`ingest` on tmpfs, all CPU seconds). None was kept.

| as it is | frames encrypted and read 256 KB at a time | nodes keep freed memory for 10 s |
| --- | --- | --- |
| 170; 167; 163 | 167; 163; 165 | 171; 162; 164 |
