# The cost of a byte

**The problem.** On b7cba580 an upload took twice the processor time that its primitives add up to, and a read two and a half times. MinIO read faster, and often uploaded faster.
An uploaded byte was copied 14 times and a read one 9, so we set out to cut copies, and to reach 0.65 of that time.

**We reached 0.85 for an upload and 0.92 for a read, and the peak of reads didn't move.** The number of copies was the wrong measure. Most were within the cache, and cost almost nothing.

## What changed, and what each gains

Unless it says otherwise, a figure is from a dev build, the grid, 20 nodes and tmpfs, on a machine with a load of 100 to 400. Totals there move by a tenth from run to run,
so most changes are priced by their functions' samples in `perf`, one profile each, in CPU ms for a GB of blobs.

| | by itself |
| --- | --- |
| 1. **A sliver is written once** (be71c557). A stripe stays in the buffers that it was gathered in, and a column of slivers gets its parity and checksums while it is in the cache. | Copying and XOR in the gateway: 990 before, 640 after. The second profile has 2 as well, which moved 90 of that into the cipher. |
| 2. **[Records](../crates/wire/src/records.rs) are sealed and opened outside rustls** (24c17444), 256 KB to a system call. | A fifth of the transport's time; see below. |
| 3. **Seven helpers code stripes, and only while cores are spare** (1363cd0a). Rayon's idle threads yield before they sleep, and there was one for each core. | `sched_yield`: 275 before, 44 after. A crowded machine exaggerates that. |
| 4. **Two sets of stripes compare their lists in one walk** (1a9dfc32). A node compares each of its slices with the live set for every new stripe. | Nodes under uploads: 270 before, under 65 after. |
| 5. **A large piece is verified on several threads** (a0d5e4af). | No processor time. A lone read of 16 MB takes a fifth less time, below, which we didn't time apart from the others. |

`wire`'s `costs` benchmark has both ends on one thread. These are three runs in turn, with malloc keeping its memory:

| | rustls's records | ours |
| --- | --- | --- |
| a call of 3 KB, µs | 25, 26, 19 | 21, 18, 20 |
| calls of 64 KB, s a GB | 0.92, 0.64, 0.70 | 0.65, 0.50, 0.55 |
| calls of 3 MB, s a GB | 1.14, 0.82, 0.96 | 0.89, 0.76, 0.80 |
| an idle connection, KiB | 23 | 12 |
| calls of 64 KB with glibc's defaults, s a GB | 0.60, 0.63, 0.63 | **1.44, 1.29, 1.36** |

An idle socket frees its buffers, and glibc gives them back to the kernel each time. The program [uses mimalloc](allocator.md), which waits before it does.

The price of 2 is 250 lines of framing, nonces and key updates to maintain. The handshake and the key schedule are still rustls's, the cipher is AWS-LC's, and the tests have rustls's own records at the other end.
The test machine's kernel has no kTLS, and rustls 0.24 is not released. **Look again when it is:** the gain is 2 to 5% of a transfer, which is little enough to give up for a library.

## All together

Release builds on an idle machine of 32 cores, in turn. The third round had CUBIC in place of BBR. The second column also has all else that changed since b7cba580, which is most of the gain for small uploads.
The host took time from its first and third runs. Lone requests come from one Python thread, which may be what holds one stream near 1.1 GB/s.

| | b7cba580 | with 1 to 5 |
| --- | --- | --- |
| `peak`, up, MB/s | 1,454; 1,630; 1,791 | 1,855; 1,919; 1,950 |
| `peak`, down | 4,064; 3,743; 4,152 | 4,038; 4,289; 3,971 |
| the same with four gateways, once: up; down | 1,746; 4,241 | 1,859; 3,899 |
| a lone upload of 16 MB, ms | 50; 52; 44 | 45; 40; 46 |
| of 64 MB | 102; 104; 91 | 94; 83; 94 |
| its CPU s a GB, with idle | 9.3; 9.5; 8.3 | 8.7; 7.6; 8.7 |
| a lone read of 16 MB, ms | 28; 28; 27 | 22; 20; 24 |
| of 64 MB | 73; 71; 64 | 74; 67; 73 |
| its CPU s a GB, with idle | 4.7; 4.8; 4.4 | 4.9; 4.5; 4.9 |
| one upload of 2 GB, MB/s | 972; 1,008; 1,105 | 1,030; 1,156; 1,013 |
| one read of it | 1,130; 1,166; 1,133 | 1,116; 1,178; 1,044 |
| HTTP puts of 4 KB a second, 16 clients | 452; 427; 449 | 581; 616; 525 |

Sixteen clients flat out leave only five cores idle there, and a byte then costs a third more than it does alone. So more gateways gain little.

`cost` ran once, side by side on the busy machine: 64 MB went from 449 CPU ms to 381 up, and from 203 to 187 down. Those are the ratios at the top.

On 1,000 nodes, once each with four clients, the gain is within the noise, but for memory:

| CPU s a GB: the gateway + nodes | 9144305a | with 1 to 5 |
| --- | --- | --- |
| uploads of 16 MB | 6.7 + 28.9 | 6.3 + 27.7 |
| of 64 MB | 5.4 + 15.2 | 5.0 + 15.8 |
| reads of 16 MB | 3.9 + 9.8 | 3.7 + 9.0 |
| the gateway's peak, MiB | 790 | 562 |

## What is left

| CPU ms a GB | upload | read |
| --- | --- | --- |
| the kernel: sockets, with BBR's timers | 1,170 | 800 |
| the kernel: tmpfs | 1,110 | 360 |
| BLAKE3, twice | 330 | 350 |
| AES-GCM | 350 | 160 |
| CRCs | 220 | 50 |
| the codes' arithmetic | 260 | |
| copies outside the kernel | 530 | 230 |
| nodes' page faults | 80 | 90 |
| all else, of which no function has over 70 | 1,690 | 800 |
| in all | 5,740 | 2,840 |

With no copy at all outside the kernel, both would still be over 0.75 of b7cba580. We take the last item to be mostly the cost of 43,000 slivers a GB: a node's writer looks each up in its index seven times.

## Tried, and not kept

- **Verifying each frame just before it is sent,** so that it is hashed twice and sent from the cache ([patch](patches/late-frames.patch)). With 16 readers the gateway took 1.30 and 1.39 s a GB, against 1.30 and 1.53.
  That is within the noise, and it puts a whole read on one thread. It was never timed on an idle machine, where memory may matter more.
- **Huge pages again,** in every process. Faults fell from 76,000 a GB to 4,000, and the time didn't: 5.6 and 6.5 s a GB up, against 5.6 and 6.1.
- **AWS-LC's MD5** takes 1.37 to 1.46 s a GB, and the `md-5` crate 1.60 at best. It has no safe binding, and we found no well-kept crate that hashes several streams in vector lanes.
  MD5 already has a thread of its own, and an answer needs its ETag, so one S3 stream stays under 630 MB/s.
- **Fewer checkpoints on flash.** On 20 nodes a put is 50 slivers on each, so every 327 puts a node flushes 50 files, with three syncs each. With 64 clients, 4 KB each, on the shared disk:

  | | puts a second | p99, ms | nodes' CPU ms a put |
  | --- | --- | --- | --- |
  | as it is | 142; 105; 195 | 1,207; 1,214; 521 | 16; 17; 16 |
  | `step_files` of 8 | 157; 108 | 693; 1,196 | 17; 21 |
  | `tail_slivers` of 65,536 | 180 | 596 | 12 |
  | both | 197 | 652 | 12 |

  The longer tail saves a quarter of the nodes' time, and is the next thing to try on an idle disk. It is left out because several fault tests count on a checkpoint for their slice files, and each must first be checked, or it could pass without testing anything.
  It gains nothing where a put is one sliver on a node, since the limit on records comes first there.

**Not built:** sending the plain primaries as slices of the payload, and before their parity is made. It would save at most 3%, and [a frozen node would pin whole stripes](upload-path.md#what-we-left).
Nor does a gateway remember that a blob has matched its ID once. That would spare repeated reads one BLAKE3, but that hash also checks the code that puts the pieces together.

## The stalls of 30 to 50 ms in lone reads

**We didn't find their cause here, and [later traced them to BBR](pacing.md).** We guessed at TCP's delayed acknowledgement, which takes 40 ms, or at BBR.

- On the idle machine nine in ten of 200 reads were within 7 ms of the median, and the slowest took 84 to 105 ms: in both versions, under BBR and under CUBIC. That one may be the first, which dials the nodes.
- We captured the packets of 200 reads on the busy machine, and looked for a silence of 28 to 70 ms that an acknowledgement ends, with data straight after it.
  b7cba580 had five, of 29 to 35 ms, which is too short for that timer.
