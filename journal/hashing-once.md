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
