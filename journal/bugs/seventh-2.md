# seventh-2: after a rebuild with no backup, a file undoes `repair-rate auto` (open)

**Found by** an independent test of the fix of [sixth-1](sixth-1.md).

**How it shows.** The first coordinator has no settings, the operator runs `repair-rate auto`, and then a coordinator starts whose file has a rate. That rate is taken.

**Cause.** While the ledger awaits its settings, a commanded `auto` looks like no command. No fix has been tried.

**Test.** `no_file_undoes_a_command_to_lift_the_limit_after_a_rebuild_with_no_backup`, which is expected to fail.
