# failover-12: a rolling restart went on past a node that had not come back

**Found by** an independent test of the packaged fleet.

**How it showed.** `nodes --unready` was empty and the margin whole, so `maintenance` let the next node go.

**Cause.** All three waited for `dead-after`.

**Fix.** A node that has been silent for 5 s while others are heard is behind, and counts against f. `maintenance` also dials every node, and counts at once those whose machines refuse the connection.

**Tests.** `scripts/repros failover-12`, and `no_other_node_may_go_once_one_has_stopped`.

**Cost.** The margin falls sooner. `maintenance` takes up to a second longer if a machine is silent.

**The second fix.** For those 5 s `maintenance` was still misled by a node that was frozen, or whose machine was off. We had turned down counting a node that doesn't answer within a second, since that refuses a busy fleet.
But the command can wait. It now counts only the nodes whose heartbeats were [sent](../../crates/protocol/src/fleet/word.rs) after it came, and goes ahead as soon as those are enough, or refuses after 8 s. The dialling has gone.
The test is `a_node_counts_against_f_from_the_moment_that_it_stops`. A command takes two heartbeats and an update of the ledger, about 3 s by default.

**What is left** no server can mend: `status` shows what was last heard, and a node may stop just after any answer.
