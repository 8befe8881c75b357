# E2: a disk that is only a little old passes for current at the join

**It breaks no promise.** A node writes its mark down only now and then, so a copy of its disk from up to 100 s ago can have the newest. Such a node is one that lacks uploads, and the guarantees give that 5 s to count against f.

It takes less. A node that starts compares its disk with all that is live, and reports each slice that lacks anything, which counts until it has healed. If the comparison takes over 5 s, it counts meanwhile.
`a_disk_that_is_only_a_little_old_counts_against_f_until_it_has_healed` shows it, with a disk that lacks a blob and has the newest mark.

No blob rests on those seconds. The join voids the node's earlier reports, so no old copy is released for it, and a duplicate or a copy [asks the nodes](A9.md) and not the margin.
Counting every restarted node until its first report would close them, and would have `maintenance` refuse the next step of a sound rolling restart.
