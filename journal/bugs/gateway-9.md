# gateway-9: expired uploads blocked a gateway's new ones

**Seen.** After a gateway had been paused for a minute, each new upload waited 15 s or got 503, until the last of the old ones had ended.

**Cause.** That an upload has expired is final, but it travelled as `Unavailable`. So it was retried for 15 s, holding a stripe's memory. And it was found out only at the end.

**Fix.** It is now a `CatalogError`, which gives 503 at once. A renewal also says which of the session's uploads own stripes, and one that has lost its own fails at its
next byte. One that had no stripe certified goes on.

**Test.** `an_upload_that_has_expired_fails_at_once_and_one_that_had_saved_nothing_goes_on`.

**Cost.** A new variant of `CatalogError`, which may be stored with an idempotency key, and a new field in `Renewed`. An expired upload of a duplicate used to succeed at its end.

**An independent check** tried to have a sound upload called expired: by a renewal that races a certification or a commit, and by the bounded dropping of abandoned uploads. It held.
The two assertions on the coordinator that used to take any error now take only `Expired`, which is stricter.
