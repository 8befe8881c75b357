# gate-5: a put whose body trickled followed its retry and a master

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** Its head came on time. rclone gave it up, and its retry succeeded.

**Cause.** Only the times of two requests' heads were compared.

**Fix.** So are the times at which they reach the ledger.

**Test.** `test_a_put_whose_body_trickles_does_not_follow_its_retry`.

**Cost.** Of two puts of the same bytes with one token, the slower gets 503 if the key has been edited between them.
