# Storm control

**The problem.** Thirty leavers crash, and their successors all turn to the same survivors. Red Stuff
makes that cheap on the network. It is not cheap for the survivors' disks, and, as it turned out, not
for their processors either.

## One scan serves every rebuilder

A symbol takes a read of the whole sliver. So a helper that is asked about a stripe computes the
symbols for every shard that any rebuilder has called lost, and keeps them, up to 256 MB. Rebuilders
walk each volume in the same order, all volumes side by side, so the rest find theirs waiting. On
storm-400 survivors read 9.7 GB for rebuilding, and stored 11 GB of stripes from before the switch.

The cache is by stripe and not by batch, so rebuilders needn't agree on batches.

## What editors felt was calls, not bytes

The repair rate bounds bytes, and the bytes were small: 2 MB/s a node. Yet uploads were several times
slower during the change. The profile was flat. No function stood out, and nearly half of it was the
kernel waking processes whose caches had gone cold. By arithmetic, 30 rebuilders among 2,000 nodes make
55,000 handshakes and 1.3 million calls, and they came in bursts.

The figures below are single runs on tmpfs on a busy machine, so only the large steps mean much.
Upload latency is p50 / p99 in ms; CPU is all nodes' for the whole run.

| storm-400, with 10 s of calm | calm | change | CPU, s |
| --- | --- | --- | --- |
| at first | 43 / 198 | 102 / 387 | 318 (under a profiler) |
| a rota, scans in batches, cached reads without a thread (b507a9c) | 44 / 207 | 66 / 331 | 230 |

| fleet-2000, with 4 s of calm | calm | change | CPU, s |
| --- | --- | --- | --- |
| with the rota | 40 / 139 | 221 / 1,757 | 665 (under a profiler) |
| small frames share a write, connections share their beats | 43 / 160 | 185 / 1,013 | 547 |
| repair's connections on threads that yield (01e891f) | 30 / 101 | 72 / 311 | 442 |
| one call for each helper and turn (9261963) | 28 / 101 | 61 / 356 | 386 (under a profiler) |

- **The rota** gives each helper a moment in a period of up to 2 s. Calls are spread evenly, and all
  those for one helper reach it together. At a high repair rate the period shrinks to nothing.
- **Priority** did the most. Only the reads and the arithmetic had been on low-priority threads, and
  those were about a tenth of the cost. Now a rebuilder marks its connection with one byte, and the helper
  does the handshake, the frames and the handler on those threads too.

- **The courier** puts all that a rebuilder has for a helper, of every volume and axis, into one call.
  Repair's threads went from 210 to 158 CPU seconds, the change from 17.2 to 13.6 s, and bytes received
  for each rebuilt from 5.5 to 3.4. That last is so high because those nodes hold 3 MB each.

On the whole of fleet-2000 the last version gave 37 / 136 calm and 54 / 313 in the change, a ratio of
2.3 from one run of 157 uploads. What is left is 55,000 handshakes and the waking of 2,000 processes on
32 cores, which a fleet of real machines doesn't share.

### It was the waiting, not the handshakes

Sorted by time, the slowest uploads fell neither at the switch nor among the handshakes, but 10 to 15 s in, while
helpers scanned. A rebuilder's volumes all lie on one half of the fleet, so there are about 28,000 handshakes, not 55,000, and
their arithmetic was 10 of repair's 121 CPU seconds. Three quarters of repair's time was the helpers', and much of that was waking.

- **Slow beats.** Calls wait for the helpers' repair rate, and each waiting connection cost two beats a second and their
  acknowledgements. In the background only the first beat of a wait now comes within 500 ms, and the rest every 2 s.
  A helper that freezes in mid-call is found out up to 2 s later.
- **Fewer scans.** At 500 KB/s a helper went to a thread and back for every 31 KB. It now reads 0.4 s' worth at a time, one read
  after another so that it can't get further ahead of the rate. That alone saved a fifth of repair's context switches.

| fleet-2000, with 20 s of calm | calm | change | segments, millions | nodes' CPU over calm, s | change, s | load |
| --- | --- | --- | --- | --- | --- | --- |
| before | 37 / 166 | 77 / 412 | 3.71 | 165 | 22.0 | 51 to 105 |
| slow beats alone | 44 / 207 | 77 / 469 | 3.28 | 173 | 23.8 | 108 to 136 |
| **both** | 45 / 178 | 46 / 172 | 3.27 | 138 | 22.2 | 62 to 118 |
| both, and twice the rota's period for symbols; not kept | 33 / 139 | 39 / 143 | 3.00 | | 24.0 | 131 |
| neither, and twice the period throughout; not kept | 36 / 327 | 62 / 196 | 3.62 | 173 | 25.9 | 150 |

These are single runs of about 150 uploads a phase, and other work came and went. Only the segments are exact.

The whole workload at 15cfe3e had no violation in two runs, but **kept to twice calm in only one**: 44 / 292 calm and 96 / 428 changing
(1.5; load 69 to 517), and 39 / 118 and 71 / 405 (3.4; load 197 to 402). Both changes took 31 s, of dead-after + 1.5 T + 5 s = 32 and 35.
So there is no time left to spread the calls over, which is why the longer period was not kept.

Once, beside these changes, `as_nodes_freeze_uploads_stop_past_f_and_reads_past_2f` failed because its coordinator had gone, with no warning
in its log or the kernel's. 32 more runs didn't show it again, and we don't know what ended it.

**On a machine that others had saturated** (calm was 356 / 3,143) a run before these changes failed: it stalled for 9 s, took 73 s of
a bound of 55, and still had 434 blobs degraded a minute later. Its handshakes suggest that hundreds of starved nodes missed writes,
and that each then called a thousand helpers, which starved the rest. That is not mended. It needs the whole fleet to share its processors.

## Wrong guesses

- *It is the allocator.* Page zeroing led the first profile, and jemalloc made it vanish, with no
  change in latency or CPU that the noise let us see. See [allocator.md](allocator.md).
- *Larger batches will cut the framing.* Doubling them left 1.21 bytes received for each rebuilt, on
  the short run. About half of a call was the set of lost shards, which a helper is now told once a pass.

## Small reads

A small read of a lost row used to decode its whole stripe. Now it [asks the secondaries](read-path.md#a-lost-row).

## Switched off

In commit 7216d57, `STORM_CONTROL=off` has helpers keep no symbols, and scan anew for each request.
The rest, the rota and the rate included, is as it was. On [a short storm](gatherer.md#the-storm),
400 nodes at 2 MB/s with 30 crashes, on a busy machine:

| each run | on | off |
| --- | --- | --- |
| survivors read, GB | 4.52, 4.56 | 116, 133 |
| **over the 4.9 GB that they stored** | **0.92, 0.93** | **24, 27** |
| rebuilt, MB | 402, 401 | 352, 401 |
| all nodes' CPU, s | 74, 67 | 689, 766 |
| **until every holder was whole, s** | **9.9, 9.8** | **190, 205** |

Each rebuilder costs every survivor a scan, so reads and time grow with the number of crashes. The
network sees none of it: 434 MB either way.

Switched off, the change still "finished" within its bound of 33 s, but only by counting the 30
successors as failed. A run that was stopped there had read 40 GB and **rebuilt nothing**: helpers
serve everybody in turn, so no batch is complete until nearly all are.

No answer was wrong. The first run with it off twice stalled for 6 s, over the limit of 5, while
other work had the load average in the hundreds. The second, on a quieter machine and rebased over
01e891f, had no stall.

## Getting ahead of the rate

A batch is paid for before it is asked for, and 64 MiB could be in hand. [An independent check](independent-check.md#the-last-round) saw two rebuilders fall
behind their helpers and then catch up, at 50 MB/s for a rate of 42. They were 41 and 49 MB ahead over 8 s, where it allows 16 MiB.

| option | why not, or what it costs |
| --- | --- |
| pay again as answers arrive | holds back new calls, but not the 64 MiB that a stalled peer can deliver at once |
| read from the socket only at the rate | a thousand small answers all fit in the kernel's buffers, so it would slow the counter and not the network |
| have only 12 MiB in hand | one slow helper of a thousand holds up a whole batch, and so do decoding and the sync |
| **keep 64 MiB in hand, of which 12 may be paid for and not yet here; each answer gives its share back** | batches for 1,000 helpers shrink from 6 MB to 4, so calls cost 4.2% and not 2.5%; the rota's period is shorter above 1.5 MB/s |

Only the last was built. Its price is that a node can't fetch more than 12 MiB in the time that its peers take to answer: about 100 MB/s at 100 ms.
Our first sizes fitted only two batches, since one that is cut at 4 MiB is always a little more.
