# tries-6: the retry of a part was confirmed on its first try's copy

**Found by** an independent test of the order of edits, by reading.

**How it showed.** By reading: if that copy had been lost since, the fresh one was dropped, and the completion was `InvalidPart`.

**Cause.** A part's retry only got the first outcome.

**Fix.** It takes the part's place, if that still has the same bytes.

**Test.** `a_parts_retry_takes_the_place_of_a_copy_that_may_be_lost`.

**Cost.** A completion that a copy of such a try races gets 503, as it does for a client with no ID.
