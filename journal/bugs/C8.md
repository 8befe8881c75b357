# C8: a change can finish without some of its holders

**Breaks no promise.** The brief asks that a change finish in bounded time whatever f shards do, so it can't wait for them. The guarantees at 6b9345b promise just that: it gives up on a slow disk at twice
the bound and on an emptied one at the bound, within f, and says so, and a lost stripe holds up no change. Their predecessors keep the data, and the margin counts them.

Finishing while stripes only *seemed* lost was a bug, and is [fixed](change-6.md). So is [finishing without the last nodes back from a partition](last-back.md).

`only_a_command_to_trust_the_ledger_lets_uploads_work_again` had stopped asking that every unharmed node be ready at the finish. It asks again, of the ledger's own record of the finish. A later `status` can't tell,
since a node's return rightly has the successors look again for what had been lost.
