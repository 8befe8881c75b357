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

## The longest run

On eeca871, seeds 0 to 5,499 ran 207,070 epochs with faults, not counting the four seeds that failed. That took 10 minutes on 26 cores.

| seed | why |
| --- | --- |
| 1690, 2984, 3244 | The simulator's own faults, mended in the next commit: it didn't count a gateway's bad link against f, its operator waited for a change that couldn't be planned, and it counted slivers on a node that was gone for good. |
| 2009 | **Open.** After two ledger recoveries a healthy holder stays unready, for stripes that too few nodes have to repair. They seem to be failed uploads that a recovery kept, as below. |

## Bugs that it found

| bug | fix | test |
| --- | --- | --- |
| A gateway whose view had no committee yet renewed its session in a loop with no pause, each time with a transaction. With no latency that stopped the clock. | It waits for the view. | `a_gateway_that_has_not_heard_of_the_first_committee_waits_for_it` |
| A heartbeat that found two coordinators cut off for a moment then waited 3 s for the third, though the first two were back. The node counted as dead, and was replaced. | A slow server's answer is still taken while the next is tried. | `a_late_answer_ends_the_wait_for_the_last_server` |
| A successor said that no previous holder had a stripe only if all of them had answered its first query. Otherwise `status` overstated the margin until the next pass, which can be 30 s away. | It reports whatever nobody has offered. | `a_successor_counts_against_f_for_what_nobody_offers_though_its_predecessor_is_silent` |
| A disk fault showed for half of dead-after beyond its end, so one of a little under half got its node replaced. | A short fault ends with its first success. | `successes_end_a_streak_of_failures_only_until_it_has_lasted_dead_after` |

It also showed these, which stay:

- A ledger recovery keeps whatever it can read, even a failed upload's stripe on exactly n − 2f shards. The next fault loses that, and it stays lost in `status`.
- After a recovery, garbage on a disk that is then rolled back has no lease, and is never collected.
- A recovered certificate names the shards that have a primary sliver, whether or not they have the secondary.
- A gateway whose lookup takes over 20 ms serves a deleted blob from its cache, however long ago that was deleted.
- An operator's change during a partition replaces the nodes that are cut off. One that starts by itself doesn't.

On 072cac9, seeds 0 to 5,519 ran 207,884 epochs with faults on twelve VMs of eight cores, in under three minutes. Only 2009 failed.
Two seeds gave the same traces on each of those VMs as on a machine of 32 cores.

**The year failed on 306d1f9,** with `--weeks 53`. After 42 minutes, at 743.6 virtual seconds, virtual time stood still for 30 s of real time, which the
simulator takes for a hang. At about 14 s a change that is near the end of the run, so the final checks may merely be slow at that size. That is not confirmed.

## False alarms

Most failures were the checks' own. The judge was written for drills, whose faults don't overlap. Each of these is now allowed for in it:

- A recovery loses uploads in parts, recovers certificates with fewer shards, and forgets holders that had nothing yet.
- A read may be cut when its blob's grace period ends, or if a gateway began it from its cache after that.
- A restart, a partition or a hang hides a node's other faults, whose evidence is gathered anew. Four restarts are a crash loop, however short each is.
- A disk that is full at a switch loses its shards. A sick node stays if the others have no room.
- A slow disk or a partial partition may make a change late, up to twice its bound.
- `status` doesn't tell a holder from a previous one, so the simulator's samples do.

The simulator's own were in counting f. Its faults keep within f at each moment, and a change's bound holds only if all since its start are within f. An old committee counts until it has heard of the switch, and a restored ledger can't say who holds what.

An independent review found that these allowances go further than they must. They are yet to be narrowed, so a clean run proves that much less.

| where | what it excuses | what it should |
| --- | --- | --- |
| `testkit/src/judge/stalls.rs` | a cut read of a blob that was deleted however long ago | nothing, once a gateway's cache keeps to a second |
| `simulator/src/monitor.rs` | any refusal, while any disk is full | uploads, while full or failed nodes hold over f |
| `simulator/src/monitor.rs` | the whole cluster, for a gateway's bad link and one failed shard | that gateway's requests, by the shards that it can't reach |
| `simulator/src/operator.rs` | a scheduled change that never starts | one that can't be planned |
| `testkit/src/fault.rs` | a dead node that isn't counted, for as long as it is also partitioned | a heartbeat that arrives as the partition heals |
| `simulator/src/ending.rs` | after a recovery, any previous holder that is kept | one that is away, or has lost a disk |
| `testkit/src/judge/changes.rs` | a late change, for any node's partition | a partial one, and that is a miss of the product |
| `simulator/src/faults/budget.rs` | timing, when the old and the new committee's failures together pass f | when either's do |

The planted bugs were last run before most of those were made.

## Planted bugs

`scripts/plant-bugs` builds one copy with every bug behind a switch, and tries seeds from 0 until one fails that passes without the bug.

| bug | seeds, as it was written | on abd20a5 | first found by |
| --- | --- | --- | --- |
| rule 1: the last epoch's acknowledgements certify a stripe, from whichever nodes | 1 | 1 | a retired node is not needed |
| rule 2: a sliver that isn't live is garbage, though its lease is open | 1 | 1 | the last copy of a certified shard is never deleted |
| rule 2: the ledger certifies under a closed lease | 85 | 255 | the last copy of a certified shard is never deleted |
| rule 3: a slice that has moved stays ready | 1 | 1 | a retired node is not needed |
| rule 3: a report from an earlier epoch makes a slice ready | 4 | 22 | a retired node is not needed |
| rule 4: old copies go at the finish, though their successor has failed | 2 | 2 | a retired node is not needed |
| rule 4: old copies go before the change has finished | 1 | 1 | a retired node can be wiped |
| rule 4: a release also ends a tenure that began after it | 103 | 103 | the last copy of a certified shard is never deleted |
| rule 5: a coordinator denies a blob without proving that its ledger is the real one | 16 | 203 | a ledger that has gone back takes no write |
| rule 6: a ledger that is behind the nodes' high-water mark goes on as if it weren't | 1 | 4 | the last copy of a certified shard is never deleted |
| rule 7: slivers aren't checked when they come off a disk | 4 | 2 | every sliver has the right bytes |
| rule 7: a failed sync is tried again, and believed | 45 | 1 | the last copy of a certified shard is never deleted |
| an upload is answered before nodes have stored its high-water mark (journal/independent-check.md) | 33 | 33 | the last copy of a certified shard is never deleted |
| a holder that lacks its stripes doesn't count against f (35f07ed) | 1 | 1 | status claims no more margin than the disks have |
| a node that has missed uploads doesn't count against f (0.1) | 82 | missed in 500 | status claims no more margin than the disks have |
| a node that can't be called passes for a healthy one (0.1) | 2 | 2 | a sick node gets no shards in a later change |
| a disk that refuses reads doesn't count against f (0.1) | 2 | 1 | status claims no more margin than the disks have |
| a node in a crash loop is never dead (0.1) | 2 | 2 | status claims no more margin than the disks have |
| a node whose disk takes no writes is given shards again (0.1) | 59 | 8 | a sick node gets no shards in a later change |
| healthy nodes are replaced as a partition heals (0.1) | 174 | 174 | no healthy node is replaced |

The renewal loop is planted too, and the first two seeds of its own case both find it. The release that ends a later tenure was missed in 100 seeds, until the
operator learned to bring a retired node back while it is cut off from the coordinators. The sliver check at the end of a run was added for rule 7.
The missed uploads show only if repair is slow for 10 s while nothing else lowers the margin, and 500 seeds had no such moment on one commit.
`a_node_that_has_missed_uploads_counts_against_f_until_it_has_caught_up` tests that directly. The counts vary widely from one commit to the next, so the fixed hundred seeds are a smoke test, and a release needs thousands.

SQLite has no deposed primary, so rule 5's bug is found only through a restore. The failover tests have the rest of that rule.
