# full-disks: a change can take all the shards of a node whose disk is full

**Breaks no promise.** A full disk is not replaced *as a sick node*, however long it stays full. But the guarantees at 6b9345b also promise that a change gets a fleet out of disks that something else has filled,
and that a full node gives up the slices that it has yet to receive. So a plan goes by the room that a disk has at the switch, and a node with few slices, or only new ones, can be left with none. It gets shards again at
the next change with room. Nobody can know at the switch that the room will come back, and a successor that kept a slice which it can't store would keep its predecessor from retiring.

The judge's `healthy-nodes-stay` excused a disk that filled at any time until the node's old copies were released. It now excuses only one that had filled by the switch (`a_disk_that_fills_after_the_switch_is_no_reason_to_have_replaced_its_node`).

The judge also counts the restart of every node by `ledger rebuild` as one of a crash loop's four. It is a real restart, which the guarantees' table doesn't exempt, and the other three must be the node's own faults.
