# rebuild-3: `ledger rebuild --dir` brought a revoked admin's token back

**Found by** an independent test of the ledger's failover, backups and rebuild; ops-6, the same bug, by one of the operator's tools.

**How it showed.** A local cluster's own token had been revoked, and the record of edits had a gap. The rebuild dropped the older tokens, and then granted that one again.

**Cause.** It relied on the rebuilt ledger's list of revocations to refuse.

**Fix.** If that list may be incomplete, and the token doesn't work in the rebuilt ledger, the directory gets a new one.

**Test.** `what_a_rebuild_gives_up_is_not_denied_and_comes_back_with_its_disks`.

**Cost.** Scripts that keep the token must then read it again.
