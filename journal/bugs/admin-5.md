# admin-5: after a power cut `scripts/fleet`'s ledger took another process for its server

**Found by** an independent test of the operator's tools.

**Seen.** PostgreSQL refused its own lock file, and uploads got 503.

**Cause.** The pid in that file had become another process's.

**Fix.** `up` removes the file, unless that process is at work in the ledger's directory.

**Test.** `a_lost_primary_is_succeeded_and_an_empty_machine_takes_its_place`.

**Cost.** None.
