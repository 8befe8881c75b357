# E2: a disk that is only a little old passed for current at the join

**Seen.** A node writes its mark down only now and then, so a copy of its disk from up to 100 s ago can have the newest. It then counted against f only from its first report, where the guarantees say "from when it joins".
That is a moment on a small cluster, and up to 5 s while live sets load.

**Cause.** Nothing at the join can tell such a disk from the node's own, and the margin gave it the benefit of the doubt.

**Fix.** Every node that restarts counts against f, in `status` and for `maintenance`, until it has compared its disk with all that is live and reported. Each slice that lacks anything then counts until it has healed.

**Tests.** `a_disk_that_has_the_newest_mark_counts_too_until_its_node_has_reported`, `a_disk_that_is_only_a_little_old_counts_against_f_until_it_has_healed`.

**Cost.** After a restart of the whole fleet the margin is negative until the nodes have reported, and `local up` waits up to 2 s for that. It replaces no node, and refuses no editor.

**An independent check** made this fix. The bug had been closed as breaking no promise, with the guarantee reworded to allow such a disk 5 s, for fear that `maintenance` would refuse the next step of a rolling restart.
But the documented steps already wait for that report.
A successor in mid-handoff [had a gap of seconds](E2b.md).

Another found that `status` didn't say who counted. `nodes --unready` left a restarted leaver out, so a rolling restart's next `maintenance` could be refused for a heartbeat.
Such a node is now `behind` until it has reported. The first test above checks that, and failed before.
