# ruin-4: flash that has lost its log and its slice files, and is over half full, never healed

**Found by** an independent test of the fixes to the store.

**Cause.** Nothing of a `log-N` that is [set aside](../doubts.md) is freed until every entry has been read. The ruined ones can go only with their replacements, and those have no room.

No data was lost, but the node counted against f until its directory was emptied.

**A fix that was tried** let a sliver that had been doubted for `--delete-after`, and had no entry, hold nothing back. That [destroyed sound slivers](ruin-6.md), and was undone. To have the node declare itself failed would let lying reads fail every node at once.

**Fix.** No node decides that alone. One whose disk has refused a repair asks all holders what they have, as it did before. It then removes the slivers that it has doubted for `--delete-after`, of the stripes of which others have n − f shards.
A holder that doubts a sliver doesn't count among those, so at most f shards of a stripe are given up, however many disks lie. With those entries gone, the log is freed by the old rule.

That alone failed in 7 runs of 8 of the first test below. A file that had got some replacements still lacked its table, and there was no room for a new one. Such a file now needs none, as in [aside-2](aside-2.md).

**Tests.** `flash_whose_log_and_entries_are_both_ruined_heals_after_the_wait`, `full_disks_give_up_no_doubted_sliver_of_a_stripe_that_lacks_over_f_shards`, `only_slivers_that_have_been_doubted_for_the_wait_are_given_up`, and `scripts/repros ruin-4`.

**Cost.** A full disk whose reads lie for longer than `--delete-after` has to heal slivers that were sound.

**Left.** The node counts against f for that wait, which is three days by default and begins again with a restart. Emptying its directory is quicker.
