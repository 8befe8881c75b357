# The read path

All figures are from release builds on a shared machine, at the load given. [benchmarks-0.1.md](benchmarks-0.1.md) has the
careful ones.

## A lost row

**Problem.** Range reads had two to three times their calm p99 during a change. A small read of a row that was lost or late fetched
and decoded its whole stripe, 23 MB for the sake of 29 KB.

- *Decode only the columns that the range needs.* Not built: the unit that is verified, 64 KB, is longer than a row, so nearly every
  range needs every column.
- *Take the row from the secondaries* (b146070). Each gives the 32 bytes where it crosses the row, and any n − f of those are enough.
  Nodes still read and check their whole slivers, so the disks are spared nothing. If fewer than n − f look well, or they are late, or
  the row fails its hash, the stripe is decoded as before.

200 ranges of 4 KB to 4 MB, one after another, on tmpfs and eight cores. Two runs of each, alternately, at a load of 120 to 200. Calm
p99 was 12 to 23 ms.

| | p50, ms | p90 | p99 | the gateway's CPU, ms a read | the nodes' |
| --- | --- | --- | --- | --- | --- |
| 1 of 20 nodes dead: the whole stripe | 2, 3 | 12, 12 | 95, 71 | 3.0, 3.7 | 2.7, 3.0 |
| **from the secondaries** | 4, 3 | 11, 11 | 17, 24 | 2.8, 2.8 | 3.5, 3.0 |
| 30 of 400 dead: the whole stripe | 13, 11 | 85, 68 | 180, 88 | 32, 22 | 51, 36 |
| **from the secondaries** | 6, 4 | 31, 24 | 38, 33 | 9, 10 | 26, 28 |

We had guessed that calling every node was most of the cost, and that this would gain little. That holds for the nodes, but the editor
was waiting for the gateway.

## One stream

**Problem.** One 4 GB download reached a third of the cluster's peak, and we suspected the hash of the whole blob.

It is not that. The hash takes 0.2 s a GB, on a thread of its own. The writes to the editor's socket take 0.5 s a GB, on one task.
Below is the load checker's own loop, which compares every byte, reading 2 GB six times at a load of 40 to 57. The trivial server makes
one write from memory. Each column is a network namespace with that congestion control as its default; the machine's is BBR.

| MB/s, median (range) | BBR | Reno |
| --- | --- | --- |
| a trivial server | 3,290 (3,000–3,980) | 3,850 (3,600–4,420) |
| before | 2,230 (2,000–2,440) | 2,940 (2,520–3,220) |
| after | 2,130 (1,730–2,490) | 3,190 (2,720–3,620) |

So the serial step is TCP. Under BBR, which paces even loopback with timers, we stop near 2,200 MB/s. Choosing Reno for the editor's
socket alone gave 3,290 to 3,560, with the checker's thread busy 95% of the time. We did not keep that: congestion control is the
operator's to choose, and a rule for loopback would serve little but the benchmark.

- **Kept:** a piece is given to the hash all at once, which wakes a thread once for each stripe and not for each 256 KB, and six pieces
  are on their way, not four. The table shows no gain from it under BBR, and perhaps 8% under Reno.
- **No gain that we could see:** more unsent bytes in the socket, a larger buffer in the HTTP server, a longer queue of frames.
- **Not built:** hashing the blob by subtrees, in parallel. It would shorten a step that isn't the longest.

The busy machine had hidden a gain. Here are the same ideas on an idle one, with one blob of 2.5 GB on tmpfs, three times in turn. Sixteen readers reached 3,400 to 3,800 MB/s.

| | MB/s |
| --- | --- |
| **as it is** | 1,640; 1,462; 1,617 |
| a queue of 16 frames | 1,623; 1,531; 1,629 |
| that, 4 MB unsent in the socket, and 1 MB in the HTTP server | 1,811; 1,759; 1,965 |
| no hash of the whole blob | 1,702; 1,575; 1,863 |
| all of those | 2,072; 2,010; 2,052 |
| Reno on the editor's socket | 1,746; 1,729; 1,860 |

Large buffers gain an eighth, which is just half of the peak. We still keep the small ones. They are what [bounds a slow reader](overload.md) to
under 1 MB, where these would let each of 3,000 hold 9, and only an editor with over 12 Gbit/s could tell the difference.

## Processor time

A GB read back costs the gateway 1.1 to 1.5 s and the nodes 0.7 to 1.2 s. Of the total, BLAKE3 is 13%, copies in the kernel 11%, copies
outside it 9%, and AES-GCM 7%.

- **Both passes of BLAKE3 stay.** The tree's keeps wrong bytes from being sent, and the other is what verifies a blob against its
  content ID. One could serve for both only if stripes began at multiples of 64 KB and knew their offsets, which parts don't.
- **The copy into frames stays.** A slice of a node's answer would keep all of that answer alive for a slow reader.
- **A direct read copied its bytes** out of its aligned buffer, which was 21% of a profile of `fsck` on disk. Handing on a slice
  instead (1551bda) means zeroing the buffer first, in safe code, and gained nothing: 0.84, 0.77 and 1.04 s for each GB of blobs,
  against 0.77, 0.80 and 0.90, alternately at a load of 50 to 105. Later the copy went after all, for one `set_len` in unsafe code.

So none of these changes made a healthy read measurably cheaper.
