# operator-5: a rebuild that started over kept the first one's stale settings

Found by an independent test of the operator's tools.

**How it shows.** `least-grace 30d` and `delete-after 30d` are confirmed. The ledger is lost, and rebuilt without the nodes that have those edits, which is beyond f. It serves for a few seconds. Then the nodes turn up, and the rebuild starts over from the same backup. It says that it has every edit, but the settings are `0s` and `3days` again. Nobody has asked for that.

**Promises.** 23, and [ledger.md](../../docs/ledger.md#what-comes-back): the settings "are recovered from the nodes", and "Giving up destroys nothing at once".

**Cause.** A rebuild deletes the liveness record, so `Liveness::are_settings_due` (crates/coordinator/src/liveness.rs) has the first coordinator call `record_all_settings` at once. That must only be done by a ledger that lacks nothing, and this one is known to lack edits. Its row is the newest, so `Record::note` (crates/recovery/src/edits.rs) takes it for each setting.

**Fix.** After such a rebuild, a row that only repeats the settings counts only for those that neither the backup nor an earlier row has.

**Test.** `a_ledger_that_lacked_a_setting_does_not_undo_it_by_recording_its_own`.

**Cost.** None.

**Script.** [a-rebuild-that-starts-over-keeps-the-first-ones-stale-settings.py](../../tests/regression/rebuild/a-rebuild-that-starts-over-keeps-the-first-ones-stale-settings.py)
