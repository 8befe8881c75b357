# Overload

The admission that this page describes has been [replaced](admission.md). The pools remain.

The aim: at three times what a cluster can take, and with 3,000 slow connections open, memory stays bounded, the excess gets 503,
and useful throughput stays above 80% of its peak. The first design, a pool of memory for each stage, kept only the first part.

`scripts/measure-overload` (at b2838ed) keeps 20 nodes, a coordinator and a gateway (`--memory` 4 GB) to four cores, on tmpfs. Half the requests
are uploads and half are whole reads. The slow connections are 1,000 idle, 1,000 uploading and 1,000 downloading at 16 KB/s, and what
they move doesn't count as useful. Each figure is one run of 6 s, of the test build, with a load average of 80 to 1,300. Others took
a changing part of those cores, so the figure in brackets, for each second of processor time that the cluster got, is the steadier.

| MB/s, blobs of 4 MB | 16 clients flat out | three times that | 16, and 3,000 slow | three times, and 3,000 slow |
| --- | --- | --- | --- | --- |
| at first | 260 (137) | 87 (42) | 33 (12) | 219 (56), but only 3% of it reads |
| shares, and admission by count | 516 (145) | 277 (73) | 45 (13) | 102 (28) |
| hedges held back, less work in hand | 530 (148) | 547 (142) | 281 (124) | 15 (10); again, 208 (74) |
| **admission one for one, slower growth** | 352 (146) | 364 (134) | 243 (113) | 262 (95) |
| the gateway's peak, MB | 279 | 1,200 | 1,527 | 2,156 |
| the same with blobs of 40 MB | 487 (179) | 479 (162) | 486 (166) | 400 (117) |
| the gateway's peak, MB | 802 | 1,670 | 1,958 | 2,598 |

In the last design every request that wasn't served got 503; none was cut. Overload alone cost under 10%. With the slow connections
as well it missed the aim, until [the second round](#the-second-round), at 74% and 82% of the peak, or 65% for each core. Not all of the slow ones are let in at their first try.

## What was wrong

- **Hedges fed the overload.** A late piece of 256 KB was hedged by fetching its whole stripe, outside every pool, which made more
  pieces late. The gateway fetched 15 GB in 18 s, and nodes grew to 965 MB. Now a small read needs room in a pool to decode, and doesn't
  hedge while memory is tight. We had blamed the slow readers' own memory, and mending that alone changed nothing.
- **Too much work was in hand.** Four cores had 2.3 GB of it, and the gateway spent more time in the kernel than out. The pools for
  work now follow the cores, and so do the threads that compute.
- **Reads had no admission.** New ones queued with those half done. Now a transfer is refused before it starts, if 32 are waiting and
  that lasts half a second. It goes by count and not by bytes, so that 16 clients are never refused, however large their blobs.
- **One free place let in everybody at the door,** since an upload didn't count until it had a stripe. Now it counts from the start.
- **Every reader began with whole stripes,** and the kernel took megabytes more for it. Now it begins with its share of the pool, and
  its pieces double while it keeps up. Buffers make any reader look fast for its first megabyte, so fourfold growth wasted too much.
- **Slow uploads were cut into stripes of 64 KB** whenever memory was tight. Now only one that holds more than its share is cut.

## The second round

The same script with release builds, alternately, at a load average of 40 to 130. Each cell has three runs, in order.

| blobs of 4 MB | 16 clients, MB/s | three times that, % of it | 16, and 3,000 slow | three times, and 3,000 slow |
| --- | --- | --- | --- | --- |
| before (fb2d33e) | 867, 904, 819 | 84, 90, 85 | 95, 102, 93 | **67, 67**, 83 |
| the gateway's peak, MB | 322 | 1,930 | 1,595 | 2,910 |
| **after** | 894, 730, 770 | 113, 147, 114 | 88, 118, 86 | 94, 156, 121 |
| the gateway's peak, MB | 263 | 840 | 1,361 | 2,088 |

The aim is met, and every request that wasn't served got 503. But over 100% is no gain: a read costs about a third of an upload, and
in an overload three of four that are served are now reads. Uploads alone keep 50 to 73% of their rate, and before kept 54 to 84%. Counting an upload as 2.8
reads, the last column is 74, 116 and 92%, and was 66, 65 and 84%. The machine's speed moves by a fifth from one minute to the next.

An earlier series, at a load of 90 to 230 and without the last change below, had 58, 114 and 122% in the last column and 46, 88 and 78%
in the one before it. Others took up to half of the four cores in its first run. With the slow connections for 40 s, long enough for
slow uploads to be cut into stripes, throughput showed no trend and the gateway reached 1,927 MB.

- **Refusing cost as much as receiving.** A client that looks for its answer only after sending needs its upload taken, and that is
  twice the bytes of those that are saved. They went through the HTTP parser, and TLS if there was any. Now the answer closes the
  connection, and the kernel throws the rest away (`MSG_TRUNC`). The first version left out `Connection: close` when the body was
  empty, and boto3 hung: after a refused `Expect` it can't use the connection again.
- **Fresh pages are dear,** up to 12% of the gateway's time. A slow upload's pieces of 16 KB each kept a larger buffer alive, outside
  every pool. Pieces under 64 KB are now copied out.
- **A silent upload kept its memory for 120 s,** since only its next bytes made it look. Now it looks every 2 s while it waits.
- **A small read waited for a frozen node** while memory was tight, since the only hedge was a whole stripe. Now it
  [asks the secondaries](read-path.md#a-lost-row), which takes no pool. While memory is tight it does so only for a node that is
  silent, and not for one that is merely late.
- **A slow reader kept the piece size** that it had reached while buffers hid its slowness. Now it falls back to its share. In 3 of
  about 10 runs with slow connections, 10 to 19 requests of the 16 clients had been refused. None was in the four runs since, which is
  too few to prove that this was the cause.

The slow connections alone take 0.2 to 0.4 of a core. Dropping BBR, the machine's congestion control, whose timers are 8% of a
profile of reads, made no difference to the processor time that we could tell from noise.

## Limits

- A connection has up to 768 KB of buffers outside `--memory`, and there may be 10,000.
- A refused upload costs its client the connection, and gets 2 s to finish sending.
- Nothing shares the processors out between uploads and reads. In an overload reads get more than their half.
- While memory is tight and more than f shards are silent, a small read still waits until their links fail.
