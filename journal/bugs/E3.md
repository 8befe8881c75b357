# E3: two faults that go unnoticed

**Breaks no promise.** The brief doesn't ask that faults be noticed, and the table of [sick nodes](../../docs/operating.md#a-sick-node) has never had these two. The third, a node that only its peers can't call, is [noticed](change-9.md) now.
What is promised must hold under them, and the independent check's `unnoticed-faults` found that it does.

- **A firewall that spares open connections.** The node serves all who are connected. Whoever dials anew goes round it, as round any of f failed shards, and once that is the coordinators, the gateways or its watchers, it is named.
- **A disk that keeps losing a little.** Each loss counts against f from when it is found until it is healed, and every change [reads all back](change-4.md), so losses don't add up. Replacing such a disk is left to an operator, by `shardtide_rotten_slivers_total`.
