# tries-3: a held-up try passed for timely after an outage of the ledger

**Found by** an independent test of the order of edits, by reading.

**How it showed.** A delete's retry had the same signature. It succeeded, a master was put, and the ledger went away within the second. When it was back, the first try deleted the master.

**Cause.** Lateness was measured on the ledger's clock, for which any outage takes a second.

**Fix.** It is measured by the date too, and either is enough.

**Test.** `a_try_does_not_follow_its_retry_across_an_outage_or_a_rebuild`, `a_try_is_late_by_any_clock_even_if_the_ledgers_has_stood_still`.

**Cost.** It first went by each coordinator's own clock, which caused [tries-7](tries-7.md).
