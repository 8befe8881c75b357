# page-5: an ended or out-of-scope token got only "403 Forbidden"

**Found by** an independent test of the pages.

**Seen.** The page stayed signed in, with a Try again that couldn't work.

**Cause.** Its first request is a `HEAD`, whose refusal has no body, and only signing in knew of ended tokens.

**Fix.** A refused `HEAD` is repeated as a `GET` of one byte, for the reason. After a 403 the page asks whether its token still works, and shows the form for signing in if it doesn't. Its list of uploads stays.

**Test.** `a_token_that_has_ended_leads_back_to_signing_in_and_the_upload_then_goes_on`, `a_refusal_says_why`.

**Cost.** Up to two more requests after a refusal.
