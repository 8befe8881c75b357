# A5: old copies are released before a successor's fault has shown

**Breaks no promise.** The brief promises a blob while at most f shards' holders fail in an epoch. The guarantees add that a disk keeps what it has synced, or else counts as failed.

An old copy goes only once its successor has verified and synced every sliver, has no known fault, and has said so [after the change could finish](change-10.md).
If that successor loses or damages them, earlier or later, it is one of the new committee's f. The blob needs no old copy for that.

No design could keep old copies for every such fault: whatever is checked last, the fault may begin just afterwards. What matters is that unseen faults don't add up over the epochs,
and the next change [reads back](../reading-back.md) all that the successor then holds (`rot_that_nobody_reads_does_not_add_up_over_the_epochs`).

**The same goes for a compaction's new file,** which is committed without being read. Its slivers were checked as they were read from the old one, it was synced, and its length is checked at each step.
Harm to it before the commit is the same as rot just after: one node's failure, which a read, the scrub or the next change finds.
