# restore-9: the change that a rebuild began ran out of time, and gave up on every node

**Found by** an independent test of the ledger's backup, restore and rebuild.

**How it showed.** With 64,000 small blobs and one node lost, the change had 21 s where `epoch plan` gave 211 s. Most of that was gone when the coordinator started, and it finished by giving up on all nine living nodes.

**Cause.** It was timed from the rebuild's start, and planned with no blobs and no disk rates. Each node's first join counted as a restart.

**Fix.** It begins in the rebuild's last transaction, with the blobs that were found and the nodes' disk rates. A first join after a rebuild is no failure.

**Test.** `the_change_begins_when_the_rebuild_ends`.

**Cost.** None.

**Its script still fails on a crowded machine,** and that is [change-5b](change-5b.md). The change begins with its whole bound, of 3.5 ms a blob, and each node needs 0.8 ms of processor a blob.
With 29,000 blobs and nearly a core each, it took 25 s of 103. With 6,000 on nine nodes that shared two busy cores, each got 5 s of processor in 30, and it gave up on them all.
A slice that the rebuild found on no node counts as damage, so the change gives up on its holder at the bound, and not at twice that. The holder goes on healing.
