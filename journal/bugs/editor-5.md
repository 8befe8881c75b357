# editor-5: a connection that was queued through two pauses passed for newer than the first

**Found by** an independent test of the fixes to the order of edits, by reading, and shown by one of the clients and connectors.

**How it showed.** A gateway that was slow to accept was paused, ran for over 3 s, and was paused again. A delete that had been in its queue all the while undid a master from the first pause.

**Cause.** Only the last pause was remembered.

**Fix.** The end of the one before is remembered too, and the first request of a connection that may have been queued then makes no edit.

**Test.** `one_that_is_queued_through_two_pauses_is_no_newer_than_the_first`. `scripts/repros editor-5` runs the script that showed it.

**Cost.** That request gets 503 even if it would undo nothing.
