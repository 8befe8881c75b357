# recovery-2: a rebuild that lacked nodes deleted the archive

**Seen.** With 15 of 20 nodes and `--abandon-fragments`: `Recovered 0 blobs`, exit 0, and 410 for every blob.

**Cause.** That flag was the only guard, and a real fleet always needs it. Nothing checked that the nodes added up to a committee, or said what was dropped.

**Fix.** The rebuild refuses if more than f shards of a volume are missing, unless `--abandon-volumes` names it. What is missing can't be read off the slices:

| option | why not |
| --- | --- |
| slices of which no listed node has a copy | a list from before a change has the leavers' released copies, and a successor in mid-handoff has a few slivers. And a volume with only a failed upload would be refused with every node there |
| the backup's committee | it is as old as the list, or there is none |
| **each node writes down who has its slices** | a sync or two whenever that changes |

That [memo](../../crates/protocol/src/memo.rs) names, for each slice, the holder and the previous holders that it still depends on. The newest word on a slice counts. Without any,
a copy counts unless its node knows it to be released. So does the holder that the backup names, if no switch has followed it. Nodes that have not run this release are judged by those two alone.

The rebuild also names the empty nodes that it skips, and each fragment, incomplete blob and blob of the backup that it gives up, with its names and holds.

**Test.** `it_changes_nothing_without_more_than_f_shards_unless_their_volumes_are_given_up`, `a_copy_that_is_released_or_half_handed_over_does_not_stand_for_its_shard`,
`a_list_from_before_a_change_is_refused`, `nodes_that_never_heard_of_their_slices_are_not_missing`, `it_names_what_it_gives_up`. `nothing_is_deleted_because_a_node_was_away` used to rebuild without 150 shards unasked, and now has to give the flag.

**Cost.** Format: the identity file gains the memo, at its end. Protocol: each heartbeat response carries it, at about 4 bytes a slice and 32 a key. A rebuild that lacks between f and 2f shards now takes a flag.

**An independent check** tried unmounted disks, stale lists and resumed rebuilds, and found:

- Empty mount points that had joined a restored ledger were no longer skipped as empty, and the backup answered for them, so the archive was given up after all. Now it answers for a node that has
  nothing only while the change that gave it the slice runs: `a_backup_does_not_answer_for_nodes_that_have_only_a_mark`.
- A list that had passed on the backup's word was refused when the rebuild resumed: `a_list_that_has_passed_is_not_refused_when_the_rebuild_resumes`.
- Nodes that were replaced while they were switched off still had memos that named themselves, so a stale list with them passed. A memo now has the last change that has finished, and a node that never heard of
  that one stands for no shard: `a_list_with_nodes_that_were_replaced_while_they_were_away_is_refused`, `nodes_that_have_missed_a_whole_change_do_not_stand_for_their_shards`. That costs each node two more syncs a change.

A second check, by reading, found [recovery-2b](recovery-2b.md). It also found that a list which passed on the backup's word was refused if it resumed with one node fewer, since that committee is
replaced by then. What the backup said is now saved with the rebuild's progress: `nor_is_it_without_a_node_that_has_died_meanwhile_unless_that_is_beyond_f`.
