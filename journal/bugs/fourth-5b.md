# fourth-5b: two more quiet clusters replayed expired edits

**Found by** the independent test that found [fourth-5](fourth-5.md), as a lead, and by reading for the same mistake. An independent test of the operator's tools then showed the first on real processes (keeper-6).

**Seen.** As in [manual-2](manual-2.md). In one cluster the oldest row that was left was a rebuild's list of tokens. In the other no holder had copied the record since the rows expired, and nothing had been edited for a month.

**Cause.** No row that lists tokens counted as a ledger's oldest. And a gap's age was measured from the newest row, though rows expire in a quiet cluster too.

**Fix.** A rebuild's row says if its ledger had no other, and only such a one is left out. The age is measured from the rebuild's clock, if that is later than the newest row.

**Tests.** `the_oldest_row_that_is_left_is_replayed_and_may_be_a_rebuilds_own`, `rows_before_a_gap_expire_in_a_quiet_cluster_too`, and for what must stay, `rows_that_a_rebuild_could_not_verify_do_not_pass_for_expired_in_the_next`. [keeper-6's script](../../tests/regression/upgrading/with-no-backup-a-rebuilds-own-row-lets-expired-edits-be-replayed.py) needs d0dc5ecb's program in `$OLD_SHARDTIDE`.

**Cost.** A row has one more field. With no backup, a rebuild on a machine whose clock is weeks fast leaves out the rows before any gap.
