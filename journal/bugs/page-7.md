# page-7: the console hid the margin from a scoped token

**Found by** an independent test of the pages.

**Seen.** Beyond f it showed no warning, while `status` with that token did.

**Cause.** It left out the whole answer, and not only the lost blobs.

**Fix.** It shows the margin, without the "Yes" that would speak for the blobs.

**Test.** `a_scoped_token_is_shown_that_the_margin_is_gone`.

**Cost.** None.
