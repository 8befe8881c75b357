# merge-1: a rebuild undoes a least grace that was lowered during an upgrade

Found by an independent test of the rebuild's fixes. The fix of [tokens-6](tokens-6.md) caused it.

**How it shows.** Before `upgrade --finish`, an operator lowers `least-grace` to 0 with the join secret. The ledger is rebuilt from an earlier backup, and the report says that it has every edit. Seconds later `least-grace` is a week. That breaks promise 23, though it loses no data.

**Cause.** `Txn::change_setting`, in the ledger's settings.rs, notes in a document that the least grace is somebody's choice. A rebuild restores the setting and not that document, so `adopt_least_grace` acts again.

**Fix.** The replay writes the document when it meets a row that chooses a least grace. A row that only repeats the settings doesn't count.

**Tests.** `an_upgrade_leaves_alone_a_least_grace_of_zero_that_a_rebuild_has_replayed`. The script (last in 8a78b3d5), which needs release 0.2.0.
