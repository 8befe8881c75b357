# upgrading-6: a ledger server whose line was taken out confirmed commits for the next in line

**Found by** an independent test of upgrades.

**Seen.** With `scripts/fleet`, the second server's line was taken out, and one day it booted again. Commits went on without the real next in line, which lacked them when it was promoted.

**Cause.** A server was named by its place in the list, so both were `ledger1`.

**Fix.** Each is named by its host.

**Test.** `the_chain_of_ledgers_outlasts_a_new_disk_a_stale_pid_and_a_wrong_clock`. `scripts/repros upgrading-6` runs the script that first showed it.

**Cost.** Nothing commits until the primary and its standby both run the new script.
