# names-5b: when over f shards crashed, every gateway said that it wasn't ready for reads

**Found by** an independent check of the promises.

**How it showed.** Three of ten nodes were killed. `/readyz/reads` failed with `/readyz`, though every blob could be read, so a load balancer would have had no gateway for reads until the nodes counted as dead.

**Cause.** The fix of [names-5](names-5.md) took nodes that had just crashed for ones that only this gateway can't reach.

**Fix.** For reads, too few nodes for a hearing count only when that has lasted twice `--dead-after`.

**Test.** `it_stays_ready_for_reads_while_nodes_that_have_crashed_come_to_count_as_dead`.

**Cost.** A gateway that is cut off from over f shards stays ready for reads that much longer, and its listings get 503 meanwhile.
