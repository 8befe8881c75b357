# D8: a transfer that has begun fails after 20 s without memory

**Open.** No fix has been tried.

**How it shows.** 31 transfers, too few to be turned away, each need a whole pool for a second. The last ten or so fail with "the gateway is overloaded".

**Cause.** `Pool::take` gives up after a fixed time, whether or not the queue moves.

**A fix to try.** Give up only once the queue has stood still for that long.

**Test.** `a_transfer_that_has_begun_waits_for_as_long_as_the_queue_moves`.
