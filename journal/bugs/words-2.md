# words-2: after a supersede a repeated upload was dropped for a copy that one failure lost

**Found by** an independent test of the promises' words.

**How it showed.** Four nodes of twenty died and were superseded. Of two uploads the new file survived one more failure, and the repeated one didn't.

**Cause.** That of [core-2](core-2.md).

**Fix.** The same.

**Test.** `beyond_f_no_upload_is_confirmed_on_a_copy_that_is_not_safe`.

**Cost.** As for core-2.
