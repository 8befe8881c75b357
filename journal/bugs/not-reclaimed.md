# not-reclaimed: after a purge on hard disks, the nodes used more than an outside check allows

**Breaks no promise.** The check wants, within a minute, at most a third more space for each byte that is left than a byte took before the purge. It failed in one run of three, as it did on d0dc5ecb.

**Traced** on ten nodes with as much on each as in that check's forty. 189 MB of blobs were left of 861, and the nodes used 2,139 MB, where 1,291 would have passed.

- **940 MB were the logs,** 94 MB a node before the purge and after it. That is a [fixed cost](E7.md), but the check scales it down with the blobs. With the 600 MB of live slivers it is over the limit whatever is compacted.
  The workload deletes until its change ends, so the longer that takes, the less is left and the likelier it fails.
- **The rest was still being compacted,** at a steady 2.8 MB/s a node, on a crowded machine.

**To pass it,** an idle node would have to empty and shorten its log. That has not been tried: it would give back at most 1 GB of a disk.
