# ruin-3b: a copy of a disk from before its identity rotted stopped a rebuilt ledger

**Found by** seed 45 on 5fb92932, as "a node can join at a new address: n15 has not". The address had no part in it: nobody had been able to join for 97 s.

**Seen.** n15's identity rotted at 26.7 s, and the ledger was rebuilt at 38.3 s. At 38.9 s an older copy of n15's disk was put back. From its join on, every request got 503, and asked for another rebuild.

**Cause.** As in [ruin-3](ruin-3.md), the rebuild had seen only the checkpoint's earlier mark. The copy's was higher, so `History::has_strayed` took it for a disk that had followed another ledger since the scan.
That check dates from f9c45145.

**Fix.** Such a node counts as missing in the rebuild. If that still has every edit and is short of nothing, the node is held only to the highest mark of all those scanned.
Otherwise the copy may have what is missing, and stops the ledger as before. No format changes. With the fix on 5fb92932, the seed's log is the same up to that join, and it passes.

Turning only that node away would take a new field in the stored history, and an operator to empty a disk that can heal by itself.

**Tests.** `a_copy_from_before_an_identity_rotted_does_not_stop_the_rebuilt_ledger`, `but_that_copy_stops_a_ledger_that_may_lack_blobs`.

**Left.** If the nodes follow a ledger with lower numbers after the scan, this node no longer shows it, and the others must.
A copy that really is newer than a sound disk that was scanned still takes a second rebuild, as documented.
`a_disk_that_is_newer_than_the_copy_scanned_does_not_stop_the_rebuilt_ledger` shows that, and is expected to fail.
