# manual-5: a rebuild gave a blob a rotten copy, and let the sound one expire

**Found by** an independent test of the operator's procedures.

**How it showed.** A blob was uploaded twice, and the copy that had been dropped was still on the nodes, where it had rotted. After a rebuild with every node and no flag, blobs that `fsck` had just passed answered 503.
One way there was to upload a lost blob again. The other was within f: no scrub or change reads a dropped copy, so each epoch's rot adds up in it.

**Cause.** A rebuild chose between copies by how many shards listed them. The lists had slivers that were known to be rotten, and of course those that weren't yet.

**Fix.** Wherever there is a choice, between stripes with one root or between uploads of one blob, the nodes read every copy from their disks, and it goes by what is sound. A copy that then lacks a quorum is made anew from the best.
If a blob's best can't be read the rebuild stops, since the fault may pass. A doubted sliver still keeps a stripe from being a fragment, but no longer counts towards its n − f shards.

**Tests.** `of_two_copies_a_blob_gets_one_that_can_be_read`, and `scripts/repros manual-5`.

**Cost.** A rebuild reads all duplicated content once, and mends stripes that are doubted on over f shards. Fields in `ListHeld` and `HeldPage`: a node of an earlier build answers from its lists, as before.
