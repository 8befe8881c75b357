# simulator-6: on the grid, new holders can receive more than 1.15 times what they store

**Open.**

**How it shows.** When all 50 nodes are replaced and five of the leavers crash, new holders received 1.29 to 1.37 times what they stored, in six seeds. It depends on which leavers crash:
the `all-leave` storm draws five others, and passes.

**Cause.** Not traced. Leavers are spared, so new holders probably act as each other's survivors, and receive the terms of those sums too.

**A fix to try.** Trace it first. If that is the cause, the cost is the price of sparing the leavers, and the two have to be weighed.

**Test.** `new_holders_receive_little_more_than_they_store_whichever_leavers_crash`.
