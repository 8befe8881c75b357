# A3: a backup from before a switch was believed by the nodes that missed the switch

**Seen.** By reading. A switch is made while the holders of n − 2f shards are away, and uploads go on. Then the ledger is restored from before the switch, and only those nodes return. They vouched for it, and the newer blobs got 404.

**Cause.** An old committee was dismissed once too few of it were alive, or after dead-after, though it hadn't noted the switch. So none of the nodes that the backup asks for had a later mark.

**Fix.** It stays until the holders of 2f + 1 of its shards have noted the switch. Until then an upload needs its mark stored there too, and the change doesn't finish. Only `epoch advance --trust-ledger` gives it up.

**Tests.** `nodes_that_missed_a_switch_do_not_vouch_for_a_backup_that_lacks_uploads`, `uploads_wait_for_an_old_committee_that_is_lost_until_the_operator_gives_it_up`.
`put_sends_again_a_part_whose_holders_are_dead_and_replaced` replaces three dead nodes of four, and now has to give the flag.

**Cost.** With n − 2f shards gone for good, 800 of 1,000, uploads get 503 until the operator gives that flag. `status` says so. Where n ≤ 4f that can come to pass while blobs are still readable.

## What no design could avoid

Let the whole old committee be away at the switch, and later let it return alone, with the backup. No process that runs then has seen anything since the backup. So they are, bit for bit, a sound cluster that was
switched off for a while, and that must answer 404 for an ID that it has never had. A design can therefore only keep the blob from being confirmed. If it is ever to take uploads again after losing its
old committee, it has to take somebody's word that those nodes won't be back, and the word can be wrong.

The same holds if the nodes that had noted the switch return wiped. That can't be told from a cluster that made no switch and lost those disks, which must go on, so that what was lost can be uploaded again.
