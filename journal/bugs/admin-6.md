# admin-6: a ledger machine whose clock was ahead kept certificates that nobody took

**Found by** an independent test of the operator's tools.

**Seen.** Its standby was never made, and nothing was logged.

**Cause.** They were dated from the machine's clock, and the loops that waited dropped their errors.

**Fix.** They are valid from 1970, and those loops say why they wait.

**Test.** `a_lost_primary_is_succeeded_and_an_empty_machine_takes_its_place`.

**Cost.** Each machine makes its certificates anew once, with the same authority's key.
