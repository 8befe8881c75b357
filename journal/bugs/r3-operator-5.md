# r3-operator-5: both sound standbys dropped their copies when the primary's reads hung

Outage. **Found by** an independent test.

**How it showed.** The primary kept its role, and after 20 s both standbys began to copy from it. Once it was switched off, no server had the ledger in place.

**Cause.** The probe read nothing, so each standby took the fault for its own. Only the synchronous one kept its old copy, only with room, and nothing put it back.

**Fix.** See [the design](../two-sound-machines.md). Such a primary is deposed. Every old copy stays until the new one is whole, and is put back if that fails. Without room it goes first only while the other two confirm commits.

**Tests.** `test_a_primary_that_commits_and_sends_nothing_is_lost`, and those under rule 14, in [`ledger_repairs.py`](../../crates/shardtide/tests/cluster/ledger_repairs.py). `scripts/repros r3-operator-5` loses the primary in the middle of a real copy.

**Cost.** A stranded standby with no room for a second copy now waits while the other standby is away, or if `/sync` still names it. Commits wait too.
