# failover-12: a rolling restart went on past a node that had not come back

**Found by** an independent test of the packaged fleet.

**How it showed.** `nodes --unready` was empty and the margin whole, so `maintenance` let the next node go.

**Cause.** All three waited for `dead-after`.

**Fix.** A node that has been silent for 5 s while others are heard is behind, and counts against f.

**Test.** `scripts/repros failover-12`.

**Cost.** The margin falls sooner. For those 5 s a stopped node still looks well.
`a_node_counts_against_f_from_the_moment_that_it_stops` shows that, and is expected to fail.
