# third-7: an upgrade undid the repair rate of a ledger that had once been rebuilt

**Found by** an independent test of the third round of fixes to the rebuild. A fix of [fleet-3](fleet-3.md) caused it.

**Seen.** d0dc5ecb had rebuilt the ledger, and a command had then fixed the rate. The first new coordinator made it `auto`, as its file said, and logged nothing.

**Cause.** Nothing shows whether such a rebuild had a backup, so the ledger takes the first coordinator's settings.

**Fix.** A fixed rate stays. The coordinator logs whatever it changes.

**Test.** `after_a_rebuild_with_no_backup_the_first_coordinator_is_obeyed_and_another_refused`. [Its script](../../tests/regression/settings/an-upgrade-undoes-the-repair-rate-of-a-ledger-that-was-once-rebuilt.py) needs d0dc5ecb's program in `$OLD_SHARDTIDE`.

**Cost.** None. The other three settings of such a ledger still become the file's.

**Since then** [only the ledger has settings](../settings.md). That has replaced the rules above for files and rates, and their tests.
