# recovery-5: a disk that hung stopped the rebuild for good

**Seen.** `ledger rebuild` never ended, and named no node.

**Cause.** `Identify` reads the disk, and had neither a timeout nor a watchdog. The node's link went on beating.

**Fix.** The node reads 64 entries at a time under its watchdog, so a slow disk is waited for and one that hangs is reported in 15 s. Every call of the rebuild has a timeout too.
It stops, names the node, and resumes when that is mended or left out. It doesn't leave it out unasked, since that node could then not join with its data.

**Test.** `a_disk_that_hangs_does_not_hang_the_rebuild`.

**Cost.** Nothing.

**An independent check** went through every call that a rebuild makes, those that mend and delete too, and found each under a timeout.
