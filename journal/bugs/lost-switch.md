# lost-switch: a failover that lost a fresh switch needed a scan

An outage, with no loss. **Found by** the simulator: `lossy-failovers`, seed 4, on d172b4e6.

**How it showed.** A switch was committed, and one node heard of it. 0.18 s later a server was promoted that lacked it, before any holder of the first volume had fetched its row.
The catch-up then said "the nodes know of a switch, or a scan, that no row records".

| design | |
| --- | --- |
| each node stores the row before its memo | 370 KB for each of 2,000 nodes, on the main job |
| the catch-up always goes on from the last recorded fleet | **It loses confirmed edits.** The guess was that an upload in the new epoch would have stored the row. It does, but once the old committee has been dismissed only on the new holders, and the ledger may know none of them. The model's lapse `IgnoresSwitch` is just that |
| it goes on if all but 2f of the old shards are without the switch | The model loses an edit if one disk is wiped: `IgnoresSwitchOfAFew` |
| **it goes on if all but f are without it, and an old holder stores the row before the switch** | |

**Fix.** The old committee is dismissed when 2f + 1 of its shards have the switch in their marks. Until then every edit goes to them too, with the row, and the change can't finish.
So if the fence holds among the nodes whose marks lack the switch, nothing has come of it: `Fleet::may_ignore_switch`.

For the other case, an old holder of the first volume [fetches the unsaved rows](../../crates/node/src/unsaved_rows.rs) before it writes the switch into its mark or its memo. Those that stay did that anyway, a moment later, so only the leavers' fetches are new.
No acknowledgement waits for it. Nor does the dismissal while there are uploads, since their rounds bring the mark and the row together. An idle fleet of 1,000 holders dismisses up to 8 s later, which is its stagger.

**Tests.** `a_failover_may_lose_a_switch_whose_row_no_node_has` and `old_holders_that_have_stored_a_switch_have_its_row` force one order each.
The model is `a_copy_ignores_a_switch_only_if_nothing_can_have_been_confirmed_after_it`, and `a_ledger_that_loses_commits_in_failovers_catches_up_by_itself` is an ordinary test again.

**It still takes a scan** if the lost switch made a volume to which slivers had been sent. Likewise if over f old shards have the switch and no node has the row: their disks are full, they have just restarted, or no fetch succeeded in a third of `--dead-after`.

**Fixed earlier.** In seed 11 an upload was decided just before a catch-up ended, and its gateway asked for 15 s to have that commit attested. A forgotten commit never comes back, so that answer is final.
