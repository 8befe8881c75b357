# detour-5: a previous holder that came and went made a change late

**Found by** the simulator, in seed 10 of `returning-holders`, on a commit that was later rebased.

**Seen.** A change took 18.3 s, of a bound of 14.6. One successor took 17.1 s over two stripes.

**Cause.** Its copy timed out after 3 s. That alone counted as a stall long enough to end the hurry, so the next pass waited 3.7 s for that holder, which the roster already called unreadable, and 3 s for two other nodes that it didn't need.
The holder then answered the second query, and went again. Copying's time was up, but a stalled pass tried every late offer regardless. That cost 3 s, and 2 more as a helper.

**Fix.** The hurry ends only once a pass that began stalled has failed too. An overdue handoff goes round a late offer as it does round an early one, and copying gets its turn again if that brings nothing.

| in that history, from that repair on | the repair took |
| --- | --- |
| neither | 17.1 s |
| going round the late offer | 12.1 s |
| staying in a hurry | 7.8 s |
| both | 7.8 s |

**Tests.** `one_timeout_does_not_make_the_next_pass_wait_for_a_node_that_has_failed`, `an_overdue_handoff_goes_round_a_late_offer`.

**Cost.** A repair that does need a failed node's slow answer makes one more hurried pass first.
