# restore-5: reads that failed during the scan made sound stripes "fragments"

**Found by** an independent test of the ledger's backup, restore and rebuild; disks-1, the same bug, by one of failing disks.

**How it showed.** The nodes' shared disk failed every read for a while during a rebuild's scan. The rebuild named no node, called sound stripes fragments, and said the same when it was run again. With the flag that it advised, every blob and name was given up.

**Cause.** `Identify` left out a stripe whose entry couldn't be read, and still succeeded. The verdict was saved with the progress. `SumRoots` and `DropStrays` took such a node for one that agreed.

**Fix.** All three calls fail if the node still holds a stripe that it can't describe, and the scan fails rather than call a stripe a fragment that n − 2f shards list. Since nodes go on listing what they doubt, `--abandon-volumes` gets past one that has really rotted. A run that follows a refusal goes through the volumes again, and asks the disks about all that had a flaw. Behind both stands the [check of the result](../rebuild-gives-up-nothing.md).

**Test.** `a_node_that_can_not_read_does_not_say_that_it_lacks_a_stripe`, `a_run_that_was_refused_looks_again`, `a_manifest_that_has_rotted_everywhere_is_given_up_only_with_its_volume`.

**Cost.** The run after a refusal lists every stripe again, from the nodes' memory, and rewrites its scratch rows. So give `--abandon-fragments` from the start, which is now safe.
