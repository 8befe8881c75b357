# life-2: a grace ran out while no hold could be made

**Found by** an independent test of a blob's life.

**How it showed.** Three of ten nodes were off, and the coordinator had restarted. `restore` got the 503 in spite of which a hold is said to take effect. It had not, and the blob was deleted seconds after the nodes came back.

**Cause.** A hold waited for the rollback check, like every other decision. The ledger's clock ran on meanwhile, and graces went by it.

**Fix.** It has two parts, since with only a pause the editor would rely on a hold that was never made.

- A hold that has no source is made before the rollback check, and only its answer waits. It denies and destroys nothing, so it is harmless on a ledger that has gone back.
- The liveness update records a *pause* from 5 s after the last time at which both a gateway and enough nodes to vouch for the ledger were heard. Paused time counts towards no grace, and no unfinished upload's expiry (`ledger/src/retention.rs`).

A second clock in the ledger's head would have needed a migration, and every writer of a time to choose the right one. With a list of pauses the rows keep the ledger's time, and only the three readers change.

**Tests.** `a_hold_is_made_though_no_node_has_vouched_for_the_ledger`, `a_grace_stands_still_while_the_nodes_are_away`, `a_grace_stands_still_while_no_gateway_runs`.

**Cost.** Deleted space comes back later by the length of an outage, and not at all while no gateway runs. The `retention` and `liveness` documents each have a new field, and an older program that sets the retention drops the pauses.
During a pause a liveness update takes two more round trips.

**Since.** With f + 1 to 2f shards down a hold can be made, but no part saved, and an unfinished upload's time ran on. Uploads now have pauses of their own, which also cover the time in which over f shards of a volume are dead
(`an_unfinished_uploads_time_stands_still_while_over_f_shards_are_dead`).
