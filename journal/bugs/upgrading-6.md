# upgrading-6: a ledger server whose line was taken out confirmed commits for the next in line

**Found by** an independent test of upgrades.

**Seen.** With `scripts/fleet`, the second server's line was taken out, and one day it booted again. Commits went on without the real next in line, which lacked them when it was promoted.

**Cause.** A server was named by its place in the list, so both were `ledger1`.

**Fix.** Each is named by its host.

**Test.** The chain is gone, and its script with it: Patroni names the synchronous standby by its host, and promotes only that one. `a_lost_primary_is_succeeded_and_an_empty_machine_takes_its_place`.

**Cost.** Nothing commits until the primary and its standby both run the new script.
