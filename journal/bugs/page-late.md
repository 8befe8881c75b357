# page-late: the page called a file saved whose completion had failed after its 200

**Found by** the browser tests of what had not been tried.

**Seen.** A stand-in behind nginx ended a completion's early answer after a few blanks, with no `Content-Length`. The page said "1 of 1 file saved", and there was no object. With the length, which a gateway sends, the page tried again. So it takes a proxy that drops the length.

**Cause.** The page went by the status alone.

**Fix.** A 200 whose XML is not whole is tried again, for a listing too.

**Test.** `a_completion_that_fails_after_its_200_is_tried_again`.

**Cost.** None.
