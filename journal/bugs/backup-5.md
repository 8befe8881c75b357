# backup-5: a put that froze with the old ledger replaced a later master

Found by an independent test of the backups, rebuilds and upgrades.

**How it showed.** Drafts were being saved when the ledger's machine froze. A spare confirmed masters under their keys. The old machine woke, and after the rebuild some keys had the drafts again. About half of the runs showed it.

**Cause.** Those puts had their marks from before the freeze, so the stale copy committed them, with the time of its waking. The replay went by time.

**Fix.** Every edit that displaces anything is attested on the nodes before it is confirmed, and [an unproved edit gives way to a proved one](../two-ledgers.md).

**Test.** `an_edit_that_was_never_confirmed_displaces_none_that_was` and `a_rebuild_lets_no_edit_of_a_stale_copy_displace_a_confirmed_one` write the stale rows themselves, and so need no luck. `every_edit_that_displaces_anything_is_attested_on_the_nodes_before_it_is_confirmed`.

**Cost.** One more synced round and two more transactions for each S3 write, and a new field in the record's rows. Rows that release 0.2.0 wrote don't name their commits, and still go by time.
