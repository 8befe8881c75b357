# racks-4: `/health` and `fsck` still count another cluster's slivers (open)

**Found by** an independent test of the fixes to clusters and ledgers.

**Trigger.** fleet-5's: one join secret, and emptied machines moved with name, node secret, address and number. The second cluster then takes uploads under the same stripe numbers.

**Cause.** Only `Put` was given a cluster. `Audit`, `Check`, `Scrub`, `InventoryQuery`, `DescribeHeld` and `IsGarbage` name a node only by its number (`Node::joined_as`). So, by reading, repair's surveys also believe that node, and its `IsGarbage` can end a read in a ledger outage. The hang is probably `Scrub` waiting for the other cluster's commit number.

**Why it is open.** No fix has been tried yet. Suggested, from reading: have the link, or `joined_as`, check the cluster.

**Test.** `scripts/repros racks-4` runs [its script](../../repros/racks/health-counts-another-clusters-slivers.py), which is expected to show the bug.
