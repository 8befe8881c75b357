# A seeded simulation of the whole cluster

0.1's worst bugs were found by reading, since no drill dealt the fault, and one failure could never be repeated. A drill runs in real
time, and sees only what clients see. The simulator runs the shipped code in virtual time, and sees every disk.
[docs/simulation.md](../docs/simulation.md) says how to use it.

## The seam

| needed | how | why not otherwise |
| --- | --- | --- |
| time | tokio's paused clock | the code already used `tokio::time` |
| tasks, blocking work, sockets, the wall clock, cores | `host`, a thread-local that a task passes to those that it spawns | a parameter would go through every type. On a real machine it costs one thread-local read for each spawn or dial |
| randomness | the simulator's program defines `getrandom` | that also seeds `HashMap` and `select!`, which no generator of ours could reach. So a seed needs a process to itself |
| the store's writer | a thread, or a task that takes one turn at a time | real threads that hand a baton on would deadlock on the store's locks |
| SQLite | the real driver, with the caller blocked until its thread has answered | a model of the ledger would not run our SQL |

A third of a seed's time was on SQLite's threads, much of it in waking another core. Keeping each process to one core took one seed from
3.4 s to 2.0 s, with the same trace.

## What a run costs

| on a machine that was busy with other work | |
| --- | --- |
| drawn seeds | 15 to 18 epochs a second on each core. A seed has 45 epochs, 37 of them with faults, and 60 faults |
| a year: 2,000 nodes, 51 changes, 1,530 crashes (cd92700) | every promise kept, in 37 minutes of one core and 6.8 GB |

**Memory at 2,000 nodes** rises by about 600 MB with each of the first five changes, and then by about 70 MB. The steep part is idle TLS connections.
A change's rebuilds open them to many helpers, each stays for 60 s, and changes follow each other every 14 virtual seconds. With 10 s in place of 60,
eight changes peaked at 2.6 GB and not 3.9. It is no leak, and weekly changes would not meet it. The slow part was not traced.

## Bugs that it found

| bug | fix | test |
| --- | --- | --- |
| A gateway whose view had no committee yet renewed its session in a loop with no pause, each time with a transaction. With no latency that stopped the clock. | It waits for the view. | `a_gateway_that_has_not_heard_of_the_first_committee_waits_for_it` |
| A heartbeat that found two coordinators cut off for a moment then waited 3 s for the third, though the first two were back. The node counted as dead, and was replaced. | A slow server's answer is still taken while the next is tried. | `a_late_answer_ends_the_wait_for_the_last_server` |
| A successor said that no previous holder had a stripe only if all of them had answered its first query. Otherwise `status` overstated the margin until the next pass, which can be 30 s away. | It reports whatever nobody has offered. | `a_successor_counts_against_f_for_what_nobody_offers_though_its_predecessor_is_silent` |

It also showed these, which stay:

- A ledger recovery keeps whatever it can read, even a failed upload's stripe on exactly n − 2f shards. The next fault loses that, and it stays lost in `status`.
- After a recovery, garbage on a disk that is then rolled back has no lease, and is never collected.
- A recovered certificate names the shards that have a primary sliver, whether or not they have the secondary.
- An operator's change during a partition replaces the nodes that are cut off. One that starts by itself doesn't.
- A helper that is known to fail its reads is still asked first in each pass, which costs a rebuild seconds.

## False alarms

Most failures were the checks' own. The judge was written for drills, whose faults don't overlap. Each of these is now allowed for in it, and no further:

- A recovery loses uploads in parts, recovers certificates with fewer shards, and forgets holders that had nothing yet.
- A restart or a silence hides a node's other faults, whose evidence is gathered anew. Four restarts are a crash loop, however short each is.
- A disk that is full at a switch loses its shards. A sick node stays if the others have no room.
- A slow disk or a partial partition may make a change late, up to twice its bound.
- `status` doesn't tell a holder from a previous one, so the simulator's samples do.

The simulator's own were in counting f. An old committee counts until it has heard of the switch, and a restored ledger can't say who holds what.

## Planted bugs

`scripts/plant-bugs` builds one copy with every bug behind a switch, and tries seeds from 0 until one fails that passes without the bug.

TABLE

SQLite has no deposed primary, so rule 5's bug is found only through a restore. The failover tests have the rest of that rule.
