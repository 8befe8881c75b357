# change-8c: on a busy machine, repair waited seconds for nodes that were known to have failed

**Seen.** At a load of 300 on 32 cores, `ten_changes_in_a_row_…` had a sound successor given up on at the bound of 15 s. In its history every change that replaced an uncallable node
took 7 to 15 s, to rebuild about 100 KB on each node. In that one the whole machine had also stalled for 5 s.

**Cause.** A pass is to give unreadable nodes [half a second](change-8.md). But the allowance for congestion was added to that, and a machine that is short of processors makes it 5 s.
A pass asks up to three times. In a run with each query logged, 62 of the 75 that took over 4.5 s ended with only such nodes left to wait for.

**Fix.** The allowance is only for nodes that ought to answer.

**Test.** `congestion_lengthens_no_wait_for_a_node_that_is_known_to_have_failed`.

**Cost.** Under congestion, what such a node could still have handed over may be rebuilt instead.

**Left.** The bound takes processors that keep up. A machine that stalls for most of a bound of 15 s still fails that test.
