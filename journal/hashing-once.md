# Hashing once

**The problem.** [Encryption](encryption.md) put BLAKE3's chaining values in each stripe's trailer, but uploads and whole reads still hashed the stream a second time for the content ID, on a thread of its own.
An upload's bytes were also copied before they were encrypted.

## What it is now

A [`Stretch`](../crates/protocol/src/subtrees/stretch.rs) is the hash of some of a blob's bytes, and stretches that meet can be joined. A stripe's job gives its stretch, and the last stripe's joins them all into the ID.
A part's subtrees come from its stretch too. A whole read makes a stretch of each frame from the values that it has just verified. No stored format has changed.
A stripe that is plain, or doesn't lie at a multiple of 64 KiB, is hashed twice, but side by side with the others. That goes for all stripes after a short one.

**[Sealing](../crates/protocol/src/stripe/encrypted.rs) is one pass.** Each block is hashed, encrypted where it lies, and decrypted again while it is in the cache. Only the block that the manifest shares waits for the ID.
The first draft hashed the whole stripe, and then copied and encrypted it. It also compared the ID before it checked the bytes against their fold, so it would have told an editor whose upload had a bit flipped in the gateway that the ID was wrong: 400, and not 503.

**A frame that waits has a fold.** The second hash of a whole read ran as its bytes left, and so caught a bit that flipped while they waited for the reader. The fold does that now, for ranges too.

By themselves these were only priced on a very busy machine, in two runs each of 8 clients and 96 MB. The gateway's CPU s a GB, up and down, were 3.8 to 4.3 and 1.7 to 2.2 before.
With the first draft they were 3.7 to 3.8 and 1.4 to 1.7. With the one pass and the fold they were 3.6 to 3.8 and 1.7 to 1.9.

## Frames that are made late

With four reads or more at hand, a gateway [makes each frame](../crates/client/src/frames.rs) just as it sends it: copied from the rows, decrypted and hashed in the cache, with no fold. [An earlier trial](bytes.md#tried-and-not-kept) left open what to do with damage.
A piece's first frame is always verified with its gathering. So a download that finds a later one damaged just asks for the rest, and the old path then reports the nodes and goes round them.
Fewer reads keep the helpers, since one thread can't make and send 2 GB/s. So do rows that came in one call for several stripes, which are freed together.

The fold is why this came back. With 16-byte vectors and cold frames it took 280 ms a GB of a read, more than the BLAKE3 that had just been saved. Folds and the grid's XOR now use the widest vectors that the processor has.

## MD5 in lanes

[One thread](../crates/s3/src/md5_lanes/mod.rs) hashes up to sixteen S3 bodies at once, in AVX-512's lanes. A lone body gets the scalar code, and so do all on other processors.
There are two crates, and neither is well kept yet: `md5-many` is an alpha of 14,000 lines, and `md5-simd` is at 0.2. So the kernel is ours, in 100 lines, and is tested against `md-5`.

The thread doesn't wait for lanes to fill. It costs at most one core, which at 2 GB/s is 0.5 s a GB, where full lanes would take 0.14. Waiting would slow one fast editor among slow ones.

## Beside MinIO

**All four bars were missed, and so was being ahead of MinIO with its own encryption.** Release builds ran in turn on an idle virtual machine of 32 AMD cores, with 20 nodes and tmpfs, after a round that was discarded. Reads are second reads.
MinIO is 2025-01-20, as 16 processes. "Now" has all of the above. [The tools](benchmarks/beside-minio/with) compare every byte.

| MB/s in each run (median CPU s a GB) | cc34f8d3 | now | MinIO | ratio | the bar |
| --- | --- | --- | --- | --- | --- |
| 16 clients, S3: up | 2,001; 1,984; 1,947 (13.5) | 2,159; 1,181*; 2,032 (12.5) | 3,481; 3,541; 3,362 (7.8) | **0.58** | 0.85 |
| down | 4,714; 4,759; 4,496 (5.3) | 5,140; 3,727*; 4,930 (4.7) | 6,995; 7,038; 7,033 (3.0) | **0.70** | 1.1 |
| with HTTPS, and MinIO's encryption and TLS: up | | 2,021; 1,860*; 2,018 (13.0) | 3,267; 3,194*; 3,239 (8.1) | **0.62** | 1 |
| down | | 4,186; 4,034*; 4,132 (5.2) | 4,368; 4,258*; 4,586 (4.6) | **0.95** | 1 |
| one master of 2 GB: up | 1,188; 1,192; 1,045 (9.0) | 1,178; 1,028*; 1,145 (8.5) | 565; 539; 575 (6.7) | **2.0** | 2.5 |
| down | 1,893; 1,905; 1,776 (4.1) | 1,858; 1,639*; 1,913 (3.9) | 917; 685; 839 (2.1) | **2.2** | 3 |
| its first byte, ms | 2.9; 2.7; 3.0 | 2.8; 3.2*; 2.8 | 7.4; 14.5; 11.6 | | 8 |

\* The host withheld 91 s of processor time in that round.

Flat out, the gateway went from 9.7 CPU s a GB to 9.0 up, and from 3.2 to 2.6 down. With one master it went from 5.9 to 5.4, and from 2.5 to 2.2. Three masters in a row go up at 1,310 MB/s.
**A lone master is no faster, so the second hash was not its serial step.** What is left on the connection's task is a read from the socket, a fold and a copy, or a fold and a write.

**We had guessed that hashing twice took the main job's ratio [from 3.2 to 4.6](after-the-redesigns.md). It can't have, by its processor time.** That job takes in 0.36 GB/s and gives out about 0.5, so all that was saved here is 0.4 of its 25 cores.

### The floor

The primitives, each timed alone on one Zen 4 core, add up to 3.5 CPU s a GB for an encrypted upload through S3, and 1.1 for a read that uses `sendfile`.
An upload is received (0.2), hashed (0.2), given its MD5 in lanes (0.15), encrypted and checked (0.3) and coded (0.7). Then 1.63 times it is sent (0.13), received (0.25), given a CRC (0.02) and written (0.6), and TLS takes about 0.35 in all.

Flat out we take 3.6 and 4.3 times that. But on an Intel machine where our processes had two cores at a time, the same upload took 6.4 to 7.6 natively, and a read 3.3. So about half of the cost appears only when all cores work.
We take that to be the wait for memory, and shared cores. A stripe of 24 MB is in no cache between its steps, and by our count an uploaded byte crosses to or from memory about 25 times. MinIO works on 1 MB at a time.
**That is a guess: the machine has no counters.** If it is right, these come next, and each is worth under a tenth:

- encrypting a block as it arrives, when many uploads are at hand;
- taking the rows' sums in the pass that makes the parity;
- sending each column's slivers while they are in the cache.

## sendfile

**Not built.** [A trial](patches/sendfile.c) has only a node's read and send, with no CRC. These are the sender's CPU µs a reply, in three runs on ext4 and a very busy machine:

| a reply of | read, encrypt and write | `sendfile` | the same after `readahead` |
| --- | --- | --- | --- |
| 30 KB, as on 1,000 nodes: cached | 19 to 24 | 7 to 8 | 6 to 9 |
| not cached | 50 to 56 | 29 to 54 | 46 to 58 |
| 1.2 MB, as on 20: cached | 587 to 658 | 177 to 220 | 205 to 238 |
| not cached | 933 to 1,016 | 827 to 1,226 | 479 to 554 |

It wins on 20 nodes, and with `readahead` on a cold disk too, which plain `sendfile` doesn't. But an archive's node sends 30 KB from a cold disk. It gains nothing there, and 13 µs of a call's 120 from the cache.
For that a node would send slivers that it hasn't checked, and recorded traffic would open to whoever later steals a key. **It is still the largest step towards MinIO's reads on a small fleet.**

## `get`

It takes 1.7 to 1.8 CPU s a GB into tmpfs, on a machine where the cluster takes 3.3. Of that 0.25 receives, 0.97 writes the file and reads it back, and 0.19 hashes. **That was not halved.**
Nothing is left to cut but the reading back, which is what makes "verified" true of the disk, and is about a quarter.
