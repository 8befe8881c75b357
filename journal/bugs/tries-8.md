# tries-8: after a rebuild, one slow machine let a held-up delete pass

**Found by** reading the code for [fourth-3b](fourth-3b.md).

**How it showed.** As [tries-4](tries-4.md), if the gateway and the coordinator were on one machine, and that was slow. The first try deleted a master.

**Cause.** The signature's age was taken on the middle one of three clocks, and that machine has two of them.

**Fix.** The nodes' date counts if it is later, as it does for [fourth-3](fourth-1.md). So there is now one age.

**Test.** `a_copy_that_comes_after_a_rebuild_is_refused`, and `neither_one_slow_machine_nor_slow_nodes_make_a_signature_seem_newer`. `scripts/repros tries-8` runs the script that first showed it.

**Cost.** fourth-3b shows if half of the nodes' clocks are fast, too.
