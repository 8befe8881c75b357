# sixth-1, sixth-2, sixth-4: what the fixes of fifth-2 and fifth-3 caused or left

**Found by** an independent test of [those](fifth-1.md) [fixes](fifth-3.md).

**Seen.** After a rebuild, a spare coordinator's file undid a later `repair-rate` command (sixth-1). A rebuild that resumed kept its guess against `--retired none` (sixth-4).
After an upgrade, a coordinator was refused if the files had two different rates that commands had replaced (sixth-2).

**Cause.** A command didn't end the ledger's readiness to obey a lost rate. `none` was looked at only by a run that checked the record. An earlier version's ledger doesn't show its past rates, and only one is taken on trust.

**Fix.** A command ends it. `none` drops an earlier run's guess too, until the ledger has been replaced. sixth-2's refusal stays, since taking every rate on trust is [third-6b](third-6b.md), and the changelog now says to make the files agree.

**Tests.** `nor_one_that_has_followed_the_rebuild`, `and_ends_the_guess_of_a_run_that_was_interrupted`, and `scripts/repros sixth-1 sixth-4`.
The last showed in one run of three on a crowded machine. Probably its kill came after the ledger had been replaced, when the guess stays, and `retire --undo` is needed.

With no backup, a second coordinator's `auto` also lifted the first one's limit (sixth-5). Now a limit stays (`with_no_backup_a_second_file_does_not_lift_the_first_ones_limit`).

**Cost.** After such a command or limit, the first rate that the ledger doesn't know of only warns. So does the first after a rebuild from a backup of an upgraded ledger.

**Since then** [only the ledger has settings](../settings.md). That has replaced the rules above for files and rates, and their tests. sixth-4 was fixed only with [eighth-1](eighth-1.md).
