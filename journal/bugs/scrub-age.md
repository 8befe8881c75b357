# scrub-age: a scrub whose reads were refused counted as recent

**Found by** an independent test of the store, by reading.

**How it showed.** `scrub_age_seconds` went back to 0 after a round that had read nothing, so `ShardtideScrubOverdue` never fired for that node.

**Cause.** Any round that ended reset it.

**Fix.** It is reset only if the last pass over each slice had no read refused.

**Test.** `a_scrub_whose_reads_were_refused_does_not_count_as_recent`.

**Cost.** None.
