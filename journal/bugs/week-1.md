# week-1: a dead node that was newer than the backup couldn't be retired after a rebuild

Found by an independent test of a week's operation.

**How it showed.** `retire` said that no node had that name, and its secret could join again.

**Cause.** A rebuild knew the secrets of the nodes that it left out only from the backup.

**Fix.** The record of edits gets each node's secret number and address when it first joins, and all of them every week. `retire --machine` and `--rack` find such nodes too.

**Test.** `a_node_that_was_left_out_can_be_retired_though_no_backup_has_it`.

**Cost.** A row for each new node, and new fields in the fleet and in `status`. A node that joined under release 0.2.0 is in the record within eight days of the upgrade, and in any backup since it joined.
