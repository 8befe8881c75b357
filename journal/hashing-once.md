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

## Frames that are made late

With four reads or more at hand, a gateway [makes each frame](../crates/client/src/frames.rs) just as it sends it: copied from the rows, decrypted and hashed in the cache, with no fold. [An earlier trial](bytes.md#tried-and-not-kept) left open what to do with damage.
A piece's first frame is always verified with its gathering. So a download that finds a later one damaged just asks for the rest, and the old path then reports the nodes and goes round them.
Fewer reads keep the helpers, since one thread can't make and send 2 GB/s. So do rows that came in one call for several stripes, which are freed together.

The fold is why this came back. With 16-byte vectors and cold frames it took 280 ms a GB of a read, more than the BLAKE3 that had just been saved. Folds and the grid's XOR now use the widest vectors that the processor has.

## MD5 in lanes

[One thread](../crates/s3/src/md5_lanes/mod.rs) hashes up to sixteen S3 bodies at once, in AVX-512's lanes. A lone body gets the scalar code, and so do all on other processors.
There are two crates, and neither is well kept yet: `md5-many` is an alpha of 14,000 lines, and `md5-simd` is at 0.2. So the kernel is ours, in 100 lines, and is tested against `md-5`.

The thread doesn't wait for lanes to fill. It costs at most one core, which at 2 GB/s is 0.5 s a GB, where full lanes would take 0.14. Waiting would slow one fast editor among slow ones.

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
