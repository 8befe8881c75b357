# F1d: a rebuild lost track of some nodes' secrets

## A node that was left out couldn't be retired (fixed)

**How it showed.** A rebuild dropped a node that wasn't listed, unless the backup had it as leaving. Its secret could still join, and `retire` knew no such name.
Nor did a new secret for that name end the old one.

**Fix.** The fleet keeps the names and serials that the backup had and the rebuild left out. `status` names them, `retire` ends them, and so does a new secret that joins under the name.
To end them all at once would lock out every honest node that was merely down.

**Tests.** `the_secret_of_a_node_that_was_left_out_can_join_until_it_is_retired_or_replaced` and `a_node_that_a_rebuild_has_left_out_is_named_and_can_be_retired`.
**Cost.** A field in the fleet's record, and one in `status`.

## A node that retired during a change kept its secret until the old committee had been heard (fixed)

**Fix.** That exception is gone. A retired node still stores marks, shows them and vouches, which is all that an old committee is needed for.

**Test.** `a_secret_ends_when_its_node_has_retired_though_the_change_goes_on`.

## A secret that ended just before the ledger was lost could join again (fixed)

**How it showed.** Retire a dead node, and lose the ledger before the other nodes have written that down, which takes them a heartbeat and a sync. After the rebuild its secret worked.

**Cause.** `retire` wasn't in the [record of edits](../record-of-edits.md), and was answered when the ledger had it.

**Fix.** A commit that ends a secret, marks its node as leaving or undoes that adds a row to the record. The gateway has the nodes store it before `retire` is answered. A rebuild takes the last word on each secret
before it plans: a listed node is marked as leaving, and the secret of any other ends.

To retire the dead is how an operator mends a fleet that has lost over f shards, so the command must not need a quorum. If the nodes haven't stored the row within 5 s, it succeeds all the same, and the gateway logs a warning.
The row then reaches them with the next edit or upload, or when they next fetch the record. So does that of a secret which a new one has replaced.

To end every older secret that a rebuild isn't shown would lock out each node that was down and each spare secret, and would rest on clocks.

**Tests.** `a_secret_that_ended_just_before_the_ledger_was_lost_stays_ended`, `so_does_one_that_was_replaced_and_one_that_is_newer_than_the_backup`, `but_not_one_whose_retirement_was_undone`, and on a cluster
`nor_does_one_that_follows_the_retirement_at_once` and `a_node_can_be_retired_while_too_few_are_up_to_store_that`. The first now has a node store the rows, as a gateway does.

**Cost.** Format: a field at the end of a row, and one in a rebuild's progress. `retire` takes a round to the nodes. A node that was still retiring, and is left out of a rebuild, needs a new secret to come back.

## `retire` succeeds though the nodes couldn't store it (breaks no promise)

The secret works again only if the nodes fail to store the row, and the ledger then loses that commit before any upload, edit or fetch has brought it to them. The guarantees assume that the ledger keeps what it has committed.
What they promise if it doesn't is every certified blob, and a missed retirement costs none: the node only stays. The brief says nothing of secrets. At 6b9345b all nodes had one secret, which no retirement ended,
and `ledger.md` said that who is retiring is "as in the backup; lost without one". Today's guarantees name the case. The same holds for a secret that has just been replaced.

## `retire --undo` revives a secret (breaks no promise)

The promise is that the secret of a node *that has retired* opens nothing, and an admin's `--undo` says that it hasn't. The node that is taken back and a thief have the same files, so nothing can tell them apart,
and `a_node_that_retires_while_it_is_off_cleans_up_and_can_be_taken_back` needs the first. A new secret that joins under the name ends the old one for good (`a_new_secret_for_a_name_ends_the_old_one`), so the guide has that done first.

## An independent check

It read the first two fixes, and found no way round them. A retired mark replica's heartbeats still bring its mark, also after a restart.

Another read the third, and found nothing that loses data or refuses a rebuild. A refused `retire` changes no fleet, and so adds no row. A listed node that is marked as leaving keeps its slices until their new holders are ready.
On a cluster it retired all four holders and lost the ledger at once. Rebuilt with all four spares, and with two or none, for which no plan can be made, it gave back every blob and took an upload.
Rows from before the fix have no retirements, and 6b9345b has no rows. A rebuild doesn't replay the undoing of a retirement that the backup has: that node leaves again, as it always did.
A rebuild still told the operator that retirements were as in the backup, which is corrected.

Three cluster tests would have hung if the secret had worked, and now fail. `nor_does_one_that_follows_the_retirement_at_once` would have failed if the nodes had taken over 5 s, and now repeats `retire` if the gateway warns.
