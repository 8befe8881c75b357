# seventh-2: after a rebuild with no backup, a file undoes `repair-rate auto`

**Found by** an independent test of the fix of [sixth-1](sixth-1.md).

**How it showed.** The first coordinator has no settings, the operator runs `repair-rate auto`, and then a coordinator starts whose file has a rate. That rate is taken.

**Cause.** While the ledger awaits its settings, a commanded `auto` looks like no command.

**Fix.** [Only the ledger has settings](../settings.md). A rebuilt ledger awaits nothing: it has its settings from the record of edits, and no file changes them.

**Test.** `commands_outlast_a_rebuild_from_an_older_backup_or_from_none`.
