# old-rows: what a merge of two ledgers got wrong

**Found by** the tests of [backup-5](backup-5.md)'s fix.

| how it shows | cause | test |
| --- | --- | --- |
| Two copies of the ledger ran under 0.2.0. The stale copy's later put replaces a confirmed one. | That release attested no plain put. The rows are the same whichever copy confirmed, so no rebuild can tell, and they go by time. | `a_stale_put_of_0_2_0_displaces_no_confirmed_one` |
| A rebuild from the stale copy itself lacks the delete markers, tags and settings that it had dropped. | [No table keeps those](../two-ledgers.md), so the edit can't be taken back. | `a_rebuild_from_the_stale_copy_has_the_marker_that_it_had_removed` |

**Fix.** From version 13 a rebuild [begins at a snapshot](../catalog-snapshots.md) in both cases, which only the copy that served can have had attested. A cluster that is too young to have one has every row, and replays those on an empty catalog.

**What is left.** Both remain at version 12, and in an upgraded cluster until its first snapshot. The way round the second is to rebuild from the copy that confirmed, or from a backup from before the fork.

A catch-up has neither. It leaves to the scan any row of 0.2.0, and any copy that has made an edit which gives way. That was so from its first commit, but had no test, and was listed as open:
`a_stale_copy_catches_up_only_if_it_has_dropped_nothing_that_must_come_back`.
