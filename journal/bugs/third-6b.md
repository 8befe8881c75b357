# third-6b: once a command had changed the repair rate, any other in a coordinator's file only warned

**Found by** a reading of the fix of [third-6](third-6.md), which caused it.

**Seen.** After one `shardtide repair-rate`, or a rebuild from a backup, an operator could write any rate in the file and restart. It was neither obeyed nor refused.

**Cause.** The ledger couldn't tell a rate that had once been right from one that never was.

**Fix.** It keeps the last 256 rates that commands have replaced. One of those was obeyed in its time, and a restart doesn't undo the later command. Any other is refused. After a rebuild the [first](fifth-3.md) that the ledger doesn't know of is obeyed, since the command that set it may be lost.

**Tests.** `a_coordinator_refuses_a_file_whose_settings_are_not_its_ledgers`, `after_a_rebuild_a_file_brings_a_lost_rate_back_and_undoes_no_command`, `nor_does_it_after_an_upgrade`.

**Cost.** The fleet has one more field. Writing an earlier rate in the file again doesn't bring it back: the coordinator logs that only the command does. Obeying it would undo a limit at any restart ([third-7](third-7.md)), and refusing it is third-6.
A ledger of an earlier version doesn't show its rates, so the first other one that a coordinator is given counts as the one that it began with.

**Since then** [only the ledger has settings](../settings.md). That has replaced the rules above for files and rates, and their tests.
