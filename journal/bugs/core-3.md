# core-3, core-4: condemned bytes were estimated from a count of stripes

**Found by** an independent test of the core.

**Seen.** After 600 blobs of 2 KB were deleted, a fleet that was 77% full showed 3%. It filled to 94%, and couldn't replace a dead node (core-3).
A full fleet that deleted 99% of its bytes, in 28 blobs of 628, went on refusing uploads (core-4). With the default `--delete-after` both lasted three days.

**Cause.** The garbage collector took the condemned share of a slice's *stripes* for its share of *bytes*, and `fill` leaves condemned bytes out.

**Fix.** The store [weighs](../../crates/store/src/weigh.rs) them, as a removal would, and remembers what it has weighed. A file that is wholly condemned takes no read.
Working it out from the ledger's bytes was weighed, but those don't say what a node has that is still healing, or keeps for a successor.

The same mistake: a node said that nothing was condemned from its start until its first scan. The ledger keeps the last figure meanwhile.

**Test.** `what_is_condemned_is_counted_in_bytes_whatever_the_sizes_and_wherever_it_lies`.

**Cost.** A read of a file's table when more of it is condemned. A scan reads at most 256 files of a hard disk, those with most to weigh first, and estimates the others until the next.
