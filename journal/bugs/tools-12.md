# tools-12: a connection that was accepted 3 to 8 s after a pause passed for fresh

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway that was short of files was paused, with a crowd and a presigned delete in its queue. The delete was retried elsewhere, and a master was put. The first try was accepted 4 s after the waking, and deleted that.

**Cause.** What is read counts as from before a pause for 3 s, and a wait in the queue only from 8 s on.

**Fix.** A connection's first request counts as from before any pause since the queue was last empty.

**Test.** `so_is_a_connection_that_is_accepted_later_from_a_queue_that_has_not_been_empty`. `scripts/repros tools-12` runs the script that first showed it.

**Cost.** So does the first request of a connection that was made during the pause, however late it is sent.
