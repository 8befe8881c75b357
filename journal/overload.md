# Overload

The aim: at three times what a cluster can take, and with 3,000 slow connections open, memory stays bounded, the excess gets 503,
and useful throughput stays above 80% of its peak. The first design, a pool of memory for each stage, kept only the first part.

`scripts/measure-overload` keeps 20 nodes, a coordinator and a gateway (`--memory` 4 GB) to four cores, on tmpfs. Half the requests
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

In the last design every request that wasn't served got 503; none was cut. Overload alone costs under 10%. **With the slow connections
as well it misses the aim**, at 74% and 82% of the peak, or 65% for each core. Not all of the slow ones are let in at their first try.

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

## Limits

- A connection has up to 768 KB of buffers outside `--memory`, and there may be 10,000.
- An upload gives its memory up only when its next bytes arrive. One that sends most of a stripe and then nothing keeps it for 120 s,
  and forty of those leave the rest to save small stripes, which take more space.
- While memory is tight, a small read waits for a frozen node until the link to it fails.
