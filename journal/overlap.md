# One upload's serial steps

**The problem.** After [the work on copies](bytes.md) a lone upload of 16 or 64 MB still took 0.9 of b7cba580's time, and the bar is 0.6.

**That did not move here.** With [the changes below](#s3), an S3 put of 8 MB takes a sixth less time, and a large one with a SHA-256 checksum a fifth less.
A peer that stalls within a TLS record now holds only that record.

All figures are from dev builds, the grid, 20 nodes, tmpfs and one Python client. The machine had a load of 150 to 1,600, and the clusters a raised share of its cores.
Versions ran side by side, and took requests in turn. Nothing here was timed on an idle machine, or on 1,000 nodes.

## The timeline

`perf record -k CLOCK_MONOTONIC` sampled every process, and we sorted the samples by the time since their request began. These are the fastest ten of 30 uploads of 16 MB, at a load of 900.
The edges are good to about 3 ms, and the steps that could use many cores take longer than on an idle machine.

| ms | step | cores at work |
| --- | --- | --- |
| 0 to 19 | receiving, with the content ID beside it | 1.1, and 0.5 in the client |
| 19 to 25 | the stripe's tree | 1.6 |
| 25 to 32 | parity, slivers and checksums | 2.3 |
| 32 to 42 | encrypting and sending, while the first nodes write | 2.2, and 3 in the nodes |
| 42 to 47 | the last nodes check and write | 3.7 |
| 47 to 61 | the ledger's commit, and the nodes' marks | about 1 |

Of 64 MB, receiving is over half. The first two stripes are saved meanwhile.

So the two longest steps are receiving, at about 1 ms a MB, and the commit. Hiding the tree and all the coding would save a fifth, which is not enough for the bar.
No sliver can be finished before the last byte, since its checksums are keyed by the stripe's root.

## Receiving: tried, and not kept

hyper wakes its own task for each piece of a body, and Tokio then lets another worker steal it. Four uploads were read by 13 threads in turn. We guessed that this was the limit,
and [polled the connection again at once](patches/repoll.patch). Medians of three rounds, in ms:

| | 16 MB, 20 a round | 64 MB, 10 a round | of that, until the client has sent all |
| --- | --- | --- | --- |
| as it is | 53; 47; 47 | 89; 93; 107 | 56; 60; 66 |
| polled again | 49; 44; 46 | 101; 104; 116 | 60; 62; 70 |
| and with a read buffer of 1 MB, not 256 KB | 47; 45; 45 | 98; 96; 124 | 60; 55; 65 |

**The guess was wrong.** One size gains 5%, the other loses 10%, and receiving is no faster. We don't know whether the client, the kernel or the gateway holds it near 1 GB/s.
Next, time that client against a server that drops the bytes.

## S3

MD5 had a thread of its own, but two things still waited for it.

1. **The last stripe left only once MD5 had caught up,** and that can be 8 MB behind. Unless the request has a `Content-MD5`, only the ETag needs it, so the stripe is now saved meanwhile.
   All that a request claims is still checked before its last stripe leaves. Parts do the same; small ones were not timed.
2. **The request's other checksum ran on MD5's thread.** It now runs where the bytes arrive.

| ms | before | with 2 | with 1 and 2 |
| --- | --- | --- | --- |
| 8 MB, medians of 15 | 52; 56; 51 | 46; 48; 47 | **42; 41; 37** |
| 200 MB | 509; 529; 596 | 507; 537; 539 | 507; 549; 551 |
| 200 MB with `x-amz-checksum-sha256` | 608; 675; 678 | **500; 515; 611** | 522; 530; 551 |
| s5cmd, 1 GB | 2,510; 2,050; 2,140 | 2,280; 2,090; 2,340 | 2,080; 2,130; 2,030 |

The last two columns are one program, with a switch. The first is an earlier build. Those 8 MB have no checksum, so their first gain is from other work.

s5cmd's GB takes 5.5 CPU seconds in the gateway, 2.7 in the nodes and 2.8 in s5cmd. Of the gateway's, MD5 is 24%, the signature's SHA-256 11%, copies 11%, wakings and switches 9%, BLAKE3 6% and AES-GCM 6%.
Only hashing several parts in vector lanes would cut the first.

**Left:** the JSON API's `object_uploads.rs` works out MD5 on the task that receives the bytes.

## A review of the records and the encoder

Somebody who didn't write them read be71c557, 24c17444, 1363cd0a, 1a9dfc32 and a0d5e4af, and found no wrong bytes, reused nonce, exposed memory or hang.

**One bound was too loose.** A peer that stalled within a record kept the room of a whole read, up to 256 KiB. A gateway has a link for reads to each node, so 2,000 could hold 524 MB outside `--memory`.
Now a socket that has to wait keeps only the unfinished record, which makes 33 MB. Those totals are arithmetic; the test has one connection.

A blocked link for writes holds one batch of one frame. On 2,000 nodes a frame is one shard's slivers, about 40 KB on the grid, so that is 80 MB if all block at once.
It is outside `--memory` too, as rustls's own buffer was, and we left it.
