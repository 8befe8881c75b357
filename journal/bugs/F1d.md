# F1d: a rebuild lost track of some nodes' secrets (one case is open)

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

## A secret that ended just before the ledger was lost can join again (open)

**How it shows.** Retire a dead node, and lose the ledger before the other nodes have written that down, which takes them a heartbeat and a sync. After the rebuild its secret works.
If the backup has the node, `status` now names it, and it can be retired again. A secret that is newer than the backup is like one that has never joined: it can be retired once it joins, or ended by changing the join secret.

**Cause.** `retire` isn't in the record of edits, and is answered when the ledger has it.

**Considered.** A rebuild could end every older secret that it isn't shown. That locks out each node that was down and each spare secret, just when the fleet is short of nodes, and rests on clocks.
Putting retirements in the record of edits would mend it, but then `retire` would fail while too few nodes are up, and the record gains a kind of row.

**Test.** `a_secret_that_ended_just_before_the_ledger_was_lost_stays_ended` is expected to fail.

## `retire --undo` revives a secret (breaks no promise)

The promise is that the secret of a node *that has retired* opens nothing, and an admin's `--undo` says that it hasn't. The node that is taken back and a thief have the same files, so nothing can tell them apart,
and `a_node_that_retires_while_it_is_off_cleans_up_and_can_be_taken_back` needs the first. A new secret that joins under the name ends the old one for good (`a_new_secret_for_a_name_ends_the_old_one`), so the guide has that done first.

## An independent check

It read both fixes, and found no way round them. A retired mark replica's heartbeats still bring its mark, also after a restart.

For the open case it weighed one more fix, and coded none: refuse a left-out node's secret until an operator admits it. That would add a step for every honest node that was down in a rebuild,
and still miss a secret that is newer than the backup. The case needs the ledger to lose a commit, which the guarantees assume it doesn't, within seconds of a retirement. By itself it loses no data and gives no wrong answer.
