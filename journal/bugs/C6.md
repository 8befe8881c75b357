# C6: a fleet whose processors are saturated collapses

**Open.**

**How it shows.** With 2,000 nodes on a host that withheld half of its processors, a change took 79 s of 74, four requests outlasted 60 s, and nodes were called dead 1,030 times: see
[the runs](../rebuild-order.md#left). No byte was wrong.

**Cause.** By our reading, a node that has missed one write calls 900 helpers for it, and those handshakes make more nodes miss writes.

**A fix to try.** Let missed writes wait while the processors are saturated, since their stripes have a quorum.

**Test.** None. It takes thousands of processes and saturated processors, for which the simulator charges nothing. On a fleet that isn't saturated the 900 calls are right, so a count of them would show nothing.
