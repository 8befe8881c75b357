# ops-2: a sound ledger was condemned after its server had come up empty

**Found by** an independent test of the operator's tools.

**Seen.** A coordinator made a cluster in the empty database. When the disk was mounted, it marked the real ledger as restored, for good.

**Cause.** It compared its commit numbers with the ledger's without asking whose they were.

**Fix.** Each [transaction](../../crates/ledger/src/sequencer.rs) compares the cluster's ID first, and rolls back on another's or an empty one. A coordinator whose cluster has had no committee takes the other for its own, with no restart. So it does if that is an SQLite file which has taken the path of the open one.

**Test.** `another_clusters_ledger_is_neither_read_nor_changed`, `a_cluster_with_no_committee_is_dropped_for_the_ledger_that_comes_back`.

**Cost.** None.
