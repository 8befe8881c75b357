# change-8, simulator-2 and 3, check-5, 6 and 10: a change waited past its bound for a holder that had failed

**How it showed.** One successor, within f, is down for most of T and comes back (115 s, of a bound of 102), or reaches the coordinators and not its peers (23 s of 11.5), or has
a disk that hangs (22 s of 11.5). It was also seen with a holder that found rot late in the change, and one that restarted beside nodes that couldn't be called.

**Cause.** `Fleet::blocker` gave up at the bound on a successor only if it had lost a disk. One that was well again, or had no diagnosis yet, passed for slow, and was awaited for twice
the bound. A hang is diagnosed after 20 s, and a stall after 120. Also, each step of a pass of repair waited out the silence of nodes that were known to have failed.

**Fix.** `Member::failed_in` is the last epoch in which a node failed, and the change waits for those only until a second before the bound, within f. It is no diagnosis, and gets nobody replaced.
Giving up on every unready holder would drop sound ones, so it takes one of these signs:

| sign | seen by |
| --- | --- |
| a restart, or any diagnosis | the coordinators |
| silence for 5 s or D/2, while most others are heard | the coordinators |
| over two thirds of its own probes fail, of peers that are callable | the coordinators |
| one call to its disk has taken 5 s. A slow disk ends one call after another | the node |
| it has found damage | the node |
| readable nodes with over f shards don't answer its repair. Or fewer don't, over f shards are then out of reach, and the pass stores nothing | the node |

During an outage only restarts and the node's own signs count. A pass gives unreadable nodes half a second to answer, unless it is stalled, they hold over f shards, or it would call a stripe lost.
A switch ends its queries. A holder that counts as full gets its chance to report, where the change used to finish without it.

**Tests.** In `simulator/tests/failed_holders.rs`, on both codes. The seconds are the grid's and Red Stuff's:

| | the bound | with the old rule | now |
| --- | --- | --- | --- |
| four successors return in turn, or thaw | 164.5, 242.6 | 203, 279 | 163.6, 241.7 |
| one can call no node, or not six of twenty | 11.5 | 23 | 10.6 |
| one's disk hangs | 11.5 | 22 | 10.6 |

Also `a_successor_that_was_dead_and_is_back_is_waited_for_only_until_the_bound`, `a_change_remembers_who_has_failed_in_it_and_blames_nobody_else`,
`a_successor_whose_sync_is_stuck_is_given_up_on_before_it_has_a_diagnosis` and `holders_that_restart_beside_uncallable_nodes_keep_the_bound`.

**The judges** no longer excuse a partial partition, a hung disk, a slow disk that no repair waited for, over f faults that came one after another, a disk that has been full,
or rot that a change has since read back.

**Runs without those excuses,** just before 92cc210. Seeds 9100000..9100100 and 9200000..9200271: of those 371, one failed, and not on time ([simulator-7](simulator-7.md)).
The aim was 2,000, for which the machine was too busy. Seeds 0..100 of `--case long-faults` passed, as did the six drills. So did the nine scenarios of the promise check
with partial partitions, hung and failing newcomers, rotten stayers and a slow disk, on seed 11. The repro of a partial partition takes 10.8 s, of a bound of 11.6.

**Cost.** A field in `Member` and one in the heartbeat, both with defaults. One more rewrite of the fleet for each node that fails in a change. The store times each write.
A holder that had one blip and is also slow is given up on at the bound, and counts against f from then.

**What it leaves.** A fault shows only after some seconds: [change-8b](change-8b.md).

**An independent check** broke nothing here. It had a successor freeze for 2 s at a time, with 0.3 s or 0.03 s between. It cut one off from 1, 2, 6 or all of 20 nodes for 3 s at a time, and from 2, 3 or 6 for good.
Each change kept its bound, and gave up on no sound node, on one seed each. By reading, a sign only brings the giving up forward: the count against f and the release of old copies don't look at it.
With the fix switched off the three unit tests and the test of a stuck sync failed, as did 15 of the 48 seeds of `returning-holders`.
