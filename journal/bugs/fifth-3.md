# fifth-3, fifth-4: the first coordinator after a rebuild decided too much

**Found by** an independent test of the fix of [third-6b](third-6b.md), which caused them.

**Seen.** Of two coordinators whose repair rates had both been right, the second was refused after a rebuild or an upgrade (fifth-3). And one that was refused for a trial cluster's file had already changed the rate (fifth-4).

**Cause.** The first to start ended the ledger's doubt, though it had told it nothing new. Its settings were stored before they were checked.

**Fix.** Only a rate that the ledger doesn't know of ends the doubt. The settings are tried on a copy of the fleet first.

**Tests.** `after_a_rebuild_a_file_brings_a_lost_rate_back_and_undoes_no_command`, `nor_does_it_after_an_upgrade`, `after_a_rebuild_with_no_backup_the_first_coordinator_is_obeyed_and_another_refused`, and `scripts/repros fifth-3 fifth-4`.

**Cost.** The ledger takes one such rate, whenever that comes, and refuses a second. The fleet has one more field.

**Since then** [only the ledger has settings](../settings.md). That has replaced the rules above for files and rates, and their tests.
