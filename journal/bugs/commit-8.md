# commit-8: a silent ledger stalled reads of known blobs, and got them refused

**Found by** an independent test of the order of edits.

**How it showed.** Reads hung for 5 to 10 s, and hundreds got 503.

**Cause.** Each waited for a lookup until a renewal had failed, and those that were shed used nothing that was remembered.

**Fix.** A ledger whose clock has not been heard for 3 s is away. After half of that, a lookup that is shed falls back too. The nodes are still asked whether the blob was deleted.

**Test.** `scripts/repros commit-8`.

**Cost.** Reads still wait up to 3 s as such an outage begins.
