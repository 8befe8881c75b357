# ruin-3: one node's identity that came back after a rebuild had the new ledger refused

**Found by** an independent test of the fixes to the store. The fix of [identity-1](identity-1.md) had caused it, and it was never released.

**Seen.** One node's identity read as garbage during a rebuild. When it could be read again, every request got 503, until the ledger was rebuilt once more.

**Cause.** The rebuild had seen only the checkpoint's earlier mark. The true one then passed for that of a ledger which had gone on after the scan.

**Fix.** A file that was set aside is dropped, with its marks, if a later rebuild than its mark is noted on the disk, even in another such file. That rebuild has read all that the disk holds.

**Test.** `marks_that_were_set_aside_do_not_come_back_after_a_rebuild`.

**Left.** If a sliver turns up meanwhile that note is withdrawn for a moment, and a mark that comes back just then, or before the file with that note, still takes a second rebuild.
