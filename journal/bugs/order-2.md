# order-2: a client whose clock was slow could not make one request twice in a second

**Found by** an independent test of the fixes to the order of edits and to dates.

**How it showed.** minio-py put a lock file, deleted it and put it again. That got 503 at every try. It came of [tools-3](tools-3.md)'s fix.

**Cause.** Its signatures were all old, so the second put passed for a held-up try of the first.

**Fix.** An old signature counts only if the key has just been edited by a request of another date. What a slow client does between two requests of one second has their date.

**Test.** `test_but_a_slow_clock_can_make_one_request_twice_in_a_second`. `scripts/repros order-2` runs the script that first showed it.

**Cost.** A field in each subject's note. Such a client still gets 503 if somebody else writes the key in between.
