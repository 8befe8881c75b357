# fleet-3: a role's file took another command's flag, and ignored it

**Found by** an independent test of `scripts/fleet` and local clusters.

**Seen.** `rack` in `node.toml` and `grace` in `coordinator.toml` were taken without a word. The loss of one rack then cost a blob.

**Cause.** A key counted as used if any command had such a flag.

**Fix.** `node`, `coordinator` and `gateway` [refuse](../../crates/shardtide/src/config.rs) a key that is not their own, and a list where they take one value. Other commands still borrow those files.

**Test.** `a_role_refuses_a_setting_that_it_would_ignore`.

**Cost.** A role whose file has such a key no longer starts, so the three can't share one file.

The settings under "If the ledger is new" count only then. At first a coordinator only logged a warning if the ledger had others, so a longer `delete-after` in its file was not in force. Now it refuses such a file, and gives the ledger's values
(`a_coordinator_refuses_a_file_whose_settings_are_not_its_ledgers`). So it does for a flag, and for a `repair-rate` that isn't the ledger's, [until a command has changed that](third-6.md). A ledger of d0dc5ecb doesn't know whether one has, and only warns.

A rebuild with no backup has only its own flags or defaults, which it prints, and to refuse then kept the cluster down. So the first coordinator that is given any of the four settings is obeyed, and later ones are compared with that
(`after_a_rebuild_with_no_backup_the_first_coordinator_is_obeyed_and_another_refused`). The same goes for a ledger that an earlier version has rebuilt. It cost two fields in `Fleet`.

**Since then** [only the ledger has settings](../settings.md). That has replaced the rules above for files and rates, and their tests.
