# leads-1: an empty identity file answered for a dead disk

**Found by** an independent test of the store.

**Seen.** Three nodes had started on a full disk with an identity file missing. Their device then failed every read for 2 s, and 6 blobs of 6 were lost.

**Cause.** The start had made the file, and couldn't fill it. A read of an empty file needs no disk, and counted as the disk's answer. So each error counted as damage.

**Fix.** Only a read that gives something other than zeros counts. And a sliver that fails is only [doubted](../doubts.md).

**Test.** `an_empty_identity_file_does_not_answer_for_a_disk`.

**Cost.** None.
