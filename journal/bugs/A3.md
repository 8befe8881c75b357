# A3: a backup from before a switch is believed by the nodes that missed the switch

**Open.** It takes far more than f. A fix was made and undone, since it broke another promise, and no design keeps both.

**How it shows.** A switch is made while the holders of n − 2f shards are away, and uploads go on. Then the ledger is restored from before the switch, and only those nodes return. They vouch for it, and the newer blobs get 404.
Nodes that did hear of the switch, and return wiped, do the same.

Retired nodes count too, with no failure at all. A stale copy of the ledger believes them if they are wiped and pointed at its coordinator before any other node reaches it. It then gives 404 for a certified blob, and confirms uploads.
An independent test showed that with only the 4f + 1 shards of the [narrow set](../mark-replicas.md), and a gateway of 0.2.0 still hears no others. With that set given up it takes n − 2f again:
of 45 nodes with f = 2, all 45 showed it, and with 36 the copy gave 503, in one run each.

**Cause.** Uploads don't wait for an old committee that is dead, so none of the nodes that the backup asks for has a later mark.

**Test.** `nodes_that_missed_a_switch_do_not_vouch_for_a_backup_that_lacks_uploads`. It counts both quorums on a `Fleet`, and has no wiped nodes.

## What was tried

In af79e98 an old committee stayed until the holders of 2f + 1 of its shards had noted the switch. Until then no upload was confirmed and the change didn't finish, unless an operator ran
`epoch advance --trust-ledger`. That passed the test.

**An independent check** found what it broke. The guarantees say that uploads are refused only until those nodes count as dead, that a lost blob holds up no change, and that it can be uploaded again.

- With six nodes of ten killed and replaced, the change didn't finish, and every upload got 503. Without the fix all was over in 9 s.
- Where n ≤ 4f, 2f shards are enough for that. So on four nodes, losing two stopped all uploads, though every blob was readable.
- Two tests of those promises had had to be changed: `uploads_do_not_wait_for_an_old_committee_that_is_lost` and `put_sends_again_a_part_whose_holders_are_dead_and_replaced`. They are back as they were.

That takes only the loss of the nodes, and A3 takes a restore and their lone return as well. Nor did the flag close it: the same nodes could return after the operator had given it.
Taking `retire` for the operator's word would still leave uploads waiting after a change that replaces dead nodes by itself.

## Why both can't be had

Let the holders of n − 2f shards be away at the switch, and later let them return alone, with the backup. No process that runs then has seen anything since the backup. So they are, bit for bit, a sound cluster that was
switched off for a while and has lost 2f shards, and that must answer 404 for an ID that it has never had. Having it wait for more nodes doesn't help, since the whole old committee may be the ones away.
A design can therefore only keep the blob from being confirmed. But while they are away, nothing tells nodes that will return from nodes that are gone for good, after which uploads must go on.

The same holds if the nodes that had noted the switch return wiped. That can't be told from a cluster that made no switch and lost those disks, which must go on, so that what was lost can be uploaded again.
