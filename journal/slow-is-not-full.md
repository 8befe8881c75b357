# Telling a slow cluster from a full one

## The problem

On [500 machines](where-time-goes.md) gateways with idle cores refused uploads for over a minute. [Admission](admission.md) cut its limit whenever stripes took over 1.5 s, and they took that long
because a tenth of the nodes were slow. A lower limit made them no quicker, so it was cut again.

[A model](../crates/client/src/admission/slowness_tests.rs) runs the real door and limit in virtual time: four gateways, 64 uploads a second, a capacity of 102, and clients that obey `Retry-After` and give up after 30 s.
For a minute the slower nodes answer late, by 0.6 to 1.4 times the figure below. That alone reproduced the collapse, and showed a second one.

## The design

- **A wait that comes after the middle node's answer, or is the ledger's, is excused,** up to 3 s on top of the target.
- **But not without bounds,** since in a steady overload of unequal disks only the slower ones have a queue. The excuse covers at most 1.5 times the rate that the gateway has lately had.
  It doesn't grow while the gateway is congested. It ends as the middle node's own delay nears 0.75 s, and for a minute once an eighth of the work has been abandoned.
- **A calm gateway keeps room for 3 s of its usual rate.** A round lasts as long as its stripes do, so the limit hears of a delay only after it has had to cover it. One late round doesn't take that room away.
- **Any other delay is tested by the cuts themselves.** If the load has fallen by a quarter, to below half of the usual rate, and the delay is as before, the target moves above it.
- **A crowd in which clients hang up is an overload.** After a stall, the door's line was as long as the clients' timeout, so each was let in just before it left. Such work was too brief to count as late,
  so the gateway never saw saturation, and in one run of two the backlog never drained.
- **A silent coordinator is left in a quarter of a second,** and not in 1.25. After 80 ms of quiet the gateway [knocks](../crates/wire/src/any_of.rs) on it, and after 160 on the next. It moves only if that one answers and the first still hasn't.
  So a slow ledger gets no call twice, and a starved gateway blames nobody. In the simulator a silent coordinator adds 0.21 to 0.25 s to the slowest request.

## Results

One seed each, in the model. The least p99 that is possible is 1.4 times the wait.

| for a minute | before: p99, s; refusals; saved a second | after |
| --- | --- | --- |
| the slower nodes take 1.5 s | 6.7; 618; 63 | 2.1; 0; 63 |
| 2 s | 33; 5,678; 60 | 2.8; 0; 63 |
| 3 s | 38; 16,600; 18 | 4.3; 0; 62 |
| 4 s | 39; 19,472; 10 | 6.9; 0; 61 |
| 5 s | 39; 19,382; 7 | **44; 4,029; 35** |
| all nodes take 3 s | 38; 16,600; 18 | **about 20;** not counted; 60 |
| a stall of 9 s, and tries of 5 s | 39; 25,518; 10 | 14; 277; 64 |
| a flood of four times the capacity: the queue at the nodes, s; saved a second | 1.4; 102 | 1.4; 102 |
| the capacity falls to half of the load, with tries of 5 s: saved a second | 32 | **21 to 29** |

The last row is what it costs: the room that was kept is 6 s of work, whose clients time out once.

## What failed

We wanted a rule that needs no word of where the wait was. Each of three was fooled, since to one of several gateways a queue that they share looks just like a fixed delay.

| rule | slow nodes, 3 s | what it broke |
| --- | --- | --- |
| Late work with less than the usual throughput is no queue, so double the target | p99 9 s | When the capacity really halved, the queue grew to 16 s, and 14 of 32 were saved |
| Excuse any new delay up to 3 s, until it is seen to grow | 4.2 s | Floods lost a fifth to nine tenths, since each excuse let the queue grow to the next |
| Keep room for 4 s, and test by cuts only | 7 to 9 s | A flood of 1.2 times lost up to three tenths, with tries of 5 s |
| Excuse the tail, with no bound by the usual rate | 4.2 s | The limit doubled on old evidence, and a flood's queue reached 13 s |
| The same with that bound, but whatever the middle node's delay | 4.3 s | The simulator's flood lost 0.68. Rounds of marks wait in the nodes' queue, and were taken for the ledger |
| The same, with an excuse that may grow in a flood, and a test by cuts that needs only three quarters of the usual rate | 4.3 s | A flood's queue at the slower nodes was 5.3 s, and in the simulator two changes of three missed their bound. It did halve the p99 when all nodes were slow |

Two more were found by tests. At its least limit a round has a dozen stripes, so a window of 15% for "the delay is as before" kept one gateway of four starved: it is now a third, and 300 runs saved 57 or more.
And stripes that waited for room for their acknowledgements were in no backlog, so a small gateway refused nobody (`the_excess_gets_503_and_the_rest_is_served`). **Every wait before a slot must be counted.**

## Left

- Waits of up to 7 s, and the memory that a waiting stripe held, have [since been dealt with](a-fault-at-the-peak.md). A wait of 10 s still starves the cluster in part, and so does one of 3 s at all nodes if clients give a try only 5.
- A coordinator that freezes while it has the ledger's lock holds everybody up for 2 s.
- A client that hangs up at the door, with its body unread, is noticed only once it is let in.
- None of this has run on real machines.
