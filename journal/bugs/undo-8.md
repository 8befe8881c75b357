# undo-8: paging past a removed `null` version starts the key again

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A job that kept each key's two newest versions removed them all.

**Cause.** The page's marker was `null`, which has no place once that version is gone.

**Fix.** A marker is always the version's own ID. If a client sends `null` and there is no such version, the listing goes on with the next key.

**Test.** `test_a_listing_goes_on_after_a_null_version_that_has_been_removed`.

**Cost.** None.
