# fill-zero: after an early deletion `fill` showed 0%

**Found by** independent tests of disks, three times, as a [lead](leads.md).

**Seen.** Nodes that were short of space deleted condemned slivers early. `fill` then fell to nothing until their next scan.

**Cause.** What is stored was measured after the removal, and what is condemned before it.

**Fix.** [fill-3](fill-3.md)'s fix had cured it: the store counts its removals, and that brings the older figure up to date. A new script shows the bug on b7cba580, and neither on a807bacb nor since.

**Tests.** `deleting_what_is_condemned_leaves_the_fill_as_it_was_whichever_is_measured_first`, and `scripts/repros fill-zero`.
