# sixth-5b: after some rebuilds, a file's repair rate only warns

**Found by** an independent test of the fix of [fifth-3](fifth-3.md).

**How it showed.** A ledger of d0dc5ecb was upgraded and backed up, a command set a rate, and that was put in the coordinator's file. After a rebuild from that backup the coordinator warns, and the backup's rate stays.
So it does with the first unknown rate after an upgrade, or after a command that follows a rebuild.

**Cause.** Such a ledger can't tell a rate that it has lost from one that a command has replaced.

**Tried.** Obeying it undid later commands ([third-7](third-7.md), [sixth-1](sixth-1.md)), and refusing it kept coordinators down ([third-6b](third-6b.md)).

**Fix.** [Only the ledger has settings](../settings.md). The command is in the record of edits, so the rebuild has its rate, and no file is needed.

**Test.** `commands_outlast_a_rebuild_from_an_older_backup_or_from_none`.
