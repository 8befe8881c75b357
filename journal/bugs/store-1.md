# store-1: a real bad sector was never healed, and could stop a start

**How it showed.** With a medium error under one sliver, every `fsck` found the same blob degraded, and the node went on claiming the sliver.
With one in the log's tail, the index, a checkpoint or an identity file, the node exited at every start.

**Cause.** Linux gives a medium error to a direct read as `ENODATA`. Only the page cache turns it into `EIO`, which was all that the store and its
disk in memory knew. There was a second way to be stuck: identities and checkpoints are written in place and end within a block, so the kernel
first reads that block. On a bad sector every later high-water mark or checkpoint would have failed.

**Fix.** `ENODATA` and `ILSEQ` count as damage, under the same rule as `EIO`. A register whose write fails is written again in whole blocks, and a
start replaces either of its files that is unsound. Replay no longer punches out what follows a header that it couldn't read. A put of a
sliver that is held reads our copy first, and replaces it if it is unsound. The disk in memory now fails as Linux does.

**Tests.** `medium_errors.rs`, and `bad_sectors.rs`, which spoils each block of each file in turn, under a running store and a stopped one.

**Cost.** A put of slivers that are already held reads them from the disk, and the writer waits for that.

**What remains.** A bad sector in a header costs the slivers that it describes, up to 2 MB, and one in the record of an append that no checkpoint has
yet seen costs that append. They are healed. That is [store-10](store-10.md).

**An independent check** read each path that takes an error for damage, and found none new that one failure, or a lack of descriptors or memory, can reach.
It found that a mark was written to only one identity file, so that a bad sector there had the node vouch with the mark before the one it had acknowledged.
Now every value of a register goes to both files, and a start makes them equal (`either_identity_file_has_the_last_mark`). **That costs a second sync for each
mark,** which an upload waits for.
