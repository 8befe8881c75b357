# commit-10: after an outage, a coordinator's date passed for a pause

**Found by** an independent test of the order of edits.

**How it showed.** Gateways that had turned to a coordinator with a fast clock refused overwrites.

**Cause.** After a stall, a leap in one coordinator's date was believed.

**Fix.** The nodes vote on it at once. It is a pause unless they show that there was none.

**Test.** `after_a_stall_a_coordinators_date_is_a_pause_unless_the_nodes_outvote_it`, and `scripts/repros commit-10`.

**Cost.** One round of calls, after such a leap.
