# admin-6: a ledger machine whose clock was ahead kept certificates that nobody took

**Found by** an independent test of the operator's tools.

**Seen.** Its standby was never made, and nothing was logged.

**Cause.** They were dated from the machine's clock, and the loops that waited dropped their errors.

**Fix.** They are valid from 1970, and those loops say why they wait.

**Test.** `the_chain_of_ledgers_outlasts_a_new_disk_a_stale_pid_and_a_wrong_clock`.

**Cost.** Each machine makes its certificates anew once, with the same authority's key.
