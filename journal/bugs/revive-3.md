# revive-3: a coordinator stayed with a primary that had come up empty

**Found by** an independent test of recovery from outages.

**Seen.** After a standby with the real ledger was promoted, every request got 503 and the advice to rebuild, until the coordinator was restarted.

**Cause.** Other servers were looked at only while a transaction was overdue, and the empty one committed promptly.

**Fix.** Until its cluster has a committee, a coordinator asks every server once a second, and connects anew if one has a ledger that has had one.

**Test.** `a_primary_that_came_up_empty_is_left_for_a_standby_that_is_promoted`.

**Cost.** A connection a second to each server, until there is a committee.
