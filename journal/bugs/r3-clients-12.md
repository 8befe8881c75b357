# r3-clients-12: `mirror s3://` never passed on a longer default retention

**Fixed. Found by** an independent test.

**How it showed.** The first site went from a day to seven years. The second kept a day, and the run said "in step".

**Cause.** The default that the mirror had set passed for the copy's own.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). A default that it wrote follows to a stricter one, and any other difference is named. A follower also copies the settings as soon as an event tells of them, before the objects that follow.

**Tests.** `test_a_longer_default_retention_is_passed_on`, and `a_default_retention_follows_only_to_a_stricter_one`.
