# slow-marks: on slow disks edits were refused, with no node failed

**Found by** `once_there_are_enough_racks_any_can_die`, with its cluster on a disk of 280 writes a second.

**How it showed.** Uploads and deletions got 503 after 4 to 9 s: "too few nodes can store the high-water mark: node-7 (the disk is slow), …". It failed three runs of three.

**Cause.** A node stores one gateway's mark at a time, and refuses another's that has waited for 1 s, since that has other nodes to ask. The gateway never asked it again. So when most disks were slow it ran out of nodes,
though it waits 10 s for one that is silent. And since [last-2](last-2.md) a mark with an edit took five syncs in a row, where it had taken three.

**Fix.** A gateway asks such a node again after the others, for 10 s.

**Test.** `syncs_that_take_seconds_get_no_gateways_edit_refused`.

**Cost.** With over f disks hung an edit's 503 may come 10 s later. On very slow disks edits wait where they were refused, and so does a request for a certificate, which is behind the same round.

**An independent check** had five gateways on four nodes, in one run each. With syncs of 0.15 s no upload of 60 was refused, where 48 of 80 had been. With 0.4 s it was 3 of 32, from 56 of 59.
But uploads then took up to 13.5 s. A certificate took up to 10 s and twice got 503, where it had taken at most 3.6 s and got none.

**Not done.** The last row could be named in the mark's second copy, which would make it three syncs again. But then only one identity file would name it.
