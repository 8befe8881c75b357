# E7c: a node that keeps restarting deletes nothing

**Open.** No fix has been tried.

**How it shows.** With a delay of 60 s, a released slice is still there after five runs of 50 s. One long run deletes it.

**Cause.** The garbage collector's queue is only in memory, and is dated by the process's clock. So each start begins the wait again.

**A fix to try.** Persist the wait, or date it by the ledger's clock. It must not shorten the time that operators have to notice a ledger that has gone back.

**Test.** `a_node_that_restarts_more_often_than_the_delay_still_deletes`. It restarts the collector and the node's state, on a store that stays open.
