# tokens-13: the feed had a drop of a hold that never was

**Found by** an independent test of the events.

**How it showed.** `rm` by a token with no hold left a `drop_hold`.

**Cause.** The event was made from the request, and not from what it found.

**Fix.** The transaction reads the holds that it is about to drop, and records an event for each. An `rm --all` that finds none can still begin a grace, so it is recorded as a `command`.

**Test.** `test_no_hold_is_said_to_be_dropped_that_never_was`.

**Cost.** One more read in the transaction of an `rm`, which a scoped token's had already.
