# node-reads-all: one working node's secret reads every blob (open)

**Found** while [the nodes' secrets](../node-secrets.md) were designed.

**How it shows.** A node with nothing to repair asks the others for their slivers, and gets them.

**Cause.** A node serves the calls of repair to every working peer.

No fix was built, for these reasons:

| fix | why not |
| --- | --- |
| serve a peer only in its own volumes | a small fleet has one volume, so it hides nothing there. In a large one every node must have each new committee before it helps, or repair stalls just after a switch |
| serve only a peer that lacks the sliver | only that peer knows that its disk has rotted, and a thief can say so |
| serve only sums and symbols | the last resort of repair is to decode a stripe, which takes enough slivers to read it |
| encrypt at the gateways | it would be sound, but is a new format, with keys to keep for as long as the archive |

**Test.** `a_node_with_nothing_to_repair_reads_no_other_nodes_slivers`, which is expected to fail.
