# fleet-6: `scripts/fleet`'s third ledger fell behind for good

**Found by** an independent test of `scripts/fleet` and local clusters and, as admin-3, one of the operator's tools.

**Seen.** After a long absence, or a new disk in the second, the third never followed again. The next failover then left every commit waiting for it.

**Cause.** The server before it no longer had the WAL that it needed, and a standby was made only if its folder was missing.

**Fix.** `up` watches its standby's log for that error, and copies it anew. The old copy goes only once the new one is whole. A slot would have filled the second's disk, or died with it.

**Test.** `a_standby_that_can_no_longer_catch_up_is_copied_anew`.

**Cost.** Room for a second copy, for a while.

`status` didn't see the third, so it didn't tell that its machine was off. Coordinators now ask each standby in their URL for its own (`so_is_a_standby_of_a_standby`), which costs each server a connection from each coordinator every two seconds.
