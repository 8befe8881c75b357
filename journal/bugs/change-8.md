# change-8, simulator-2 and 3, check-5, 6 and 10: a change waits past its bound for a holder that has failed

**Open.**

**How it shows.** One successor, within f, is down for most of T and comes back (115 s, of a bound of 102), or reaches the coordinators and not its peers (23 s of 11.5), or has
a disk that hangs (22 s of 11.5). It was also seen with a holder that found rot late in the change, and one that restarted beside nodes that couldn't be called.

**Cause.** `Fleet::blocker` gives up at the bound on a successor only if it has lost a disk. One that is well again, or has no diagnosis yet, passes for slow, and is awaited for twice
the bound. A hang is diagnosed after 20 s, and a stall after 120. Also, a pass of repair waits out one unreachable node after another.

**A fix to try.** Note the epoch in which each member last failed, restarted or couldn't call readable peers, and give up on those at the bound, within f. Giving up on every unready holder
at the bound passes these tests too, but would drop sound ones.

**Test.** One for each of the first three routes: `a_successor_that_was_dead_and_is_back_is_waited_for_only_until_the_bound`,
`a_successor_that_can_call_no_node_makes_no_change_late`,
`a_successor_whose_disk_hangs_makes_no_change_late`.

The script that showed a successor which was away passes since [change-4](change-4.md), but only because the bound grew. The change takes as long as it did.
