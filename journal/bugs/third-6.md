# third-6: a repair rate that had once been right kept every coordinator down

**Found by** an independent test of the third round of fixes to the rebuild.

**Seen.** The operator changed the rate by command, brought the coordinators' file in step, and later changed it again. At their next restart they all exited.

**Cause.** A fix of [fleet-3](fleet-3.md) took only the first rate and the present one.

**Fix.** A rate that the ledger has ever had is not refused, and the coordinator logs that the ledger's stays. At first no rate was, once a command had changed it ([third-6b](third-6b.md)).

**Test.** `a_coordinator_refuses_a_file_whose_settings_are_not_its_ledgers`.

**Cost.** See third-6b.

**Since then** [only the ledger has settings](../settings.md). That has replaced the rules above for files and rates, and their tests.
