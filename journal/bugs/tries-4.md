# tries-4: a held-up try followed its retry across a rebuild

**Found by** a review of [the order of edits](../order-of-edits.md).

**How it showed.** A delete was held up before a gateway, its retry succeeded, and a master was put. The ledger was rebuilt within the 15 minutes for which a signature lasts. The first try then deleted the master.

**Cause.** A rebuild forgets the notes. Only what a gateway already had was refused for that.

**Fix.** A rebuild notes when it ended, and what was signed before that is refused.

**Test.** `a_try_does_not_follow_its_retry_across_an_outage_or_a_rebuild`.

**Cost.** This compares a client's clock with [the cluster's](order-1.md), for lack of anything else. After a rebuild a slow client gets 503 for its writes for as long as it is slow by, and a fast one is protected only for what it signed that much earlier. One more row is read for each signed edit.
