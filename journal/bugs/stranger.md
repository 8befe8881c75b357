# stranger: a node that started under another cluster's ledger ended

**Found** by reading the fix of [ops-2](ops-2.md) against its rule, that all goes on with no restart when the right ledger is back.

**Seen.** A running node waited, and so did one that met an empty ledger. One that started while the coordinators had another founded cluster's exited with 1.

**Cause.** That refusal was final.

**Fix.** The node logs it, tries the other coordinators, and waits. `local start` and `local up` see the line in its log, and still report it.

**Test.** `a_node_that_starts_under_another_clusters_ledger_joins_when_its_own_is_back`.

**Cost.** A node with a stray directory runs until it is stopped. `status` names it.
