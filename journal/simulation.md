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

**On 4aaff78, seeds 0 to 8,399 ran 384,814 epochs, 320,063 of them with faults, and none failed.** That took three and a half minutes on fourteen VMs of eight cores.
That commit is from before extents and the grid code. Earlier, two seeds gave the same traces on twelve VMs as on a machine of 32 cores.

| commit | seeds | failed | why |
| --- | --- | --- | --- |
| eeca871 | 5,500 | 4 | Three were the simulator's own faults, and one was seed 2009. |
| 072cac9 | 5,520 | 1 | Seed 2009, below. |
| cc88562, with narrower allowances and maintenance | 5,600 | 21 | Two bugs of the product, three false alarms, and 16 of a new check that forgot full disks. |
| the next | 8,400 | 7 | One from the first fix for a wiped successor, and six false alarms. |
| 4aaff78 | 8,400 | 0 | |
| d7dc046, with the year's fix | 5,500 | 2 | Seed 741 was a wait for the ledger's lock, and seed 1690 a false alarm. |
| e15cd4a, with extents, the grid and the new store | 3,600 | 8 | Four were a loop that never waited, the scrub's in the two that were traced. Four were false alarms. |
| with those mended | 4,576 | 6 | Three margins that were too high, and three faults of the simulator. |
| with the survey | 4,565 | 4 | A part that was wrongly called lost, two faults of the simulator, and a holder that was late. |
| about 2504ed5 | 6,102 | 3 | An upload that retried with no pause, and two false alarms. |
| 23525b1 | 5,414 | 2 | 256,645 epochs passed, 207,353 of them with faults. Both failures are below. |

**No commit since extents and the grid has had 5,000 seeds without a failure.** None of those 24,000 seeds lost data or gave wrong bytes. Three of the runs were
stopped by the clock, and leave out the 96 to 184 seeds that were then running.

- **[Fixed since](bugs/change-8.md): repair meets unreachable nodes one timeout after another.** In seed 319187 of 23525b1 a restarted successor took 6 s to rebuild a few hundred bytes beside two nodes that
  couldn't be called, and the change took 12.5 s of 11.5. The late holder of the earlier run looked the same. The cause is read from the logs, and not proved.
- In seed 303061 a healthy node was replaced. A lagging coordinator had refused its heartbeat, and it seems then to have waited 3 s for a frozen one. With the fix for that, 1,550 more seeds passed.

Each of those runs had other code, and so other seeds. Up to one in a thousand met something new, so a clean run is no proof that the next commit's will be.

**Seed 2009** was the judge's fault. A ledger recovery met stripes that were half deleted, one on 14 shards of 31. It can't tell those from blobs that need repair,
so it keeps them, and a rollback six seconds later lost them. Their holders then rightly stay unready. The simulator excused such stripes until the rebuild came to
[repair them](bugs/check-7.md). It now excuses none, checks a rebuilt ledger's certificates, and compares the ledger with the blobs and the disks after a restore too.

## The year

On 306d1f9 the year ended in what the simulator took for a hang. It was the judge, which went through all 1,560 faults for each of 2,000 nodes in each of 3,700 samples.
That was found by reading. With it mended, the same watchdog lets the year end. Looking up a stripe's copies and a machine's partitions by index took the year from about 42 minutes to 30, on a busy machine.

**The year fails on cc88562.** It ran its 52 changes and 1,560 crashes, and 50 of the changes took 10 to 14 s, of a bound of 17.5. Those to epochs 21 and 22 were late.
288 changes on other seeds were not. Three rebuilds had begun just as an editor's deletion reached the nodes, and one of them took 60 s. Each helper that no longer had the stripe
was replaced by the next, at that one's time slot, up to 2 s later, and there are nearly f to try. Since d7dc046 only a batch's first round waits for time slots.
In a replay that switched the fix on just before, that change took 13 s.
That fix now has [a small test](bugs/untested-fixes.md). Deleting blobs all through rebuilds on 150 or 200 nodes made no change late without it, in over 20 seeds.

**The year passes under both codes,** with 52 changes and 1,560 crashes on 2,000 nodes, and a bound of 17.5 s.

| commit | code | the longest change | real time, on a busy machine |
| --- | --- | --- | --- |
| d7dc046 | Red Stuff | under 14 s | 28 minutes |
| e15cd4a | the grid | under 11 s | 24 minutes |

## Bugs that it found

| bug | fix | test |
| --- | --- | --- |
| A gateway whose view had no committee yet renewed its session in a loop with no pause, each time with a transaction. With no latency that stopped the clock. | It waits for the view. | `a_gateway_that_has_not_heard_of_the_first_committee_waits_for_it` |
| A heartbeat that found two coordinators cut off for a moment then waited 3 s for the third, though the first two were back. The node counted as dead, and was replaced. | A slow server's answer is still taken while the next is tried. | `a_late_answer_ends_the_wait_for_the_last_server` |
| A successor said that no previous holder had a stripe only if all of them had answered its first query. Otherwise `status` overstated the margin until the next pass, which can be 30 s away. | It reports whatever nobody has offered. | `a_successor_counts_against_f_for_what_nobody_offers_though_its_predecessor_is_silent` |
| A disk fault showed for half of dead-after beyond its end, so one of a little under half got its node replaced. | A short fault ends with its first success. | `successes_end_a_streak_of_failures_only_until_it_has_lasted_dead_after` |
| A pass that a switch had made void wrote nothing, so its node backed off for 2 s of the new change. After 3 s for each of two nodes that lost power in turn, the change took 14.6 s of 12.5. A wrong guess blamed two waits for one silent node, but its link is down after the first. | A switch ends the pause. The same history then took 7.4 s. | `a_switch_ends_the_pause_after_a_pass_that_wrote_nothing` |
| A successor that was wiped late in a change was waited for as if it were only slow: 24.5 s, of a bound of 21.5. | It is given up on a second before the bound. The first fix did that to any node that had ever lost a disk, and so cut a healthy one short. | `a_successor_that_has_lost_its_disk_is_waited_for_only_until_the_bound` |
| A leaver that had missed uploads stopped counting against f at the switch, until its successor had found that out again. | The switch marks its slices as lacking. | `what_a_leaver_was_behind_with_counts_against_f_until_its_successor_has_healed` |
| A gateway whose lookup took over 20 ms served a deleted blob from its cache. | It waits, unless the ledger is known to be away. | the judge, in `a_read_may_be_cut_as_its_blob_is_deleted_but_not_long_after` |
| With pages, one volume's live set can be older than the node's last heartbeat. The scrub read such a slice for an `fsck`, found that the pass didn't count, and began again at once. | It waits for the live set. | `an_fsck_waits_for_a_live_set_that_is_older_than_itself` |
| SQLite's lock isn't fair, so a burst of edits on one coordinator kept the others out for 1.5 s. They went on answering heartbeats that the ledger never heard of, and the nodes counted as dead. | A coordinator whose liveness update is a third of dead-after old refuses heartbeats, so the node tries another. What it has heard is taken under the lock. Going by the ledger cache's age was not enough: the busy coordinator's own update waits in its queue. | `a_coordinator_that_cannot_get_the_lock_gets_no_node_called_dead` |
| When all three lagged, one that was locked out dropped the heartbeats that its ledger cache was too old to check. It then got the lock first, and called those nodes dead. A heartbeat that came just before the lag could also wait for the lock, with its node silent meanwhile. | It keeps each node's latest, and checks it under the lock, in its next liveness update. A heartbeat waits for a third of dead-after at most. | the case `busy-ledger`, which found these in 5 seeds of 241 |
| After a lagging coordinator's refusal a node could wait 3 s for a frozen coordinator. | It waits for the last one only until that falls silent. | `a_silent_last_server_is_given_up_on_if_another_has_answered` |
| A successor that restarted in a handoff took the uploads that it had missed for stripes to copy. It found out only in their window, which at full size can be a day later, and until then `status` overstated the margin. | It [surveys](../crates/node/src/heal/survey.rs) the previous holders about all that it lacks. The first version kept a roster that had no address for a node that was dead just then. | `a_stripe_with_no_copy_counts_long_before_its_window_has_its_turn`, and the case `absent-successors`, which found it in 1 seed of 32 |
| Rot in a previous holder's copy didn't count either, until the successor came to it. | That holder says that it is behind in the volume, until the copy is released. | `rot_in_a_copy_that_is_kept_for_a_successor_counts_until_that_is_released` |
| Beyond f, a listing left out a part as lost, probably for want of holders that were only dead for the moment. | 503, until dead holders are back or replaced. | none |
| A ledger that had gone back unnoticed answered that the epoch had changed, to an earlier one. The gateway tried again with no pause. | It pauses. | `an_upload_pauses_while_the_ledger_is_in_an_earlier_epoch` |

Seed 37 of d85e5aa was a false alarm: the judge took two sick nodes of unequal size to hold an even share in every volume. It is now told what each holds of each volume. A review rejected a first fix, which told it only the fewest, as looser than the old check.

It also showed these, which stayed until 6b9345b. The [table of bugs](bugs/README.md) says what became of them:

- [Fixed since](bugs/sqlite-lock.md): seed 207 of `busy-ledger` fails on 5f49548, as the only one of 200: load alone makes two nodes dead, with a dead-after of 2 s. Probably two coordinators in turn took their heartbeats, and then couldn't get SQLite's lock.
- A previous holder that restarts forgets the rot that it had found. With a repair rate far below the rate of uploads, and rot and `fsck` every few seconds, one change took 224 s of 219.
- A ledger recovery keeps whatever it can read, even a failed upload's stripe on exactly n − 2f shards. The next fault loses that, and it stays lost in `status`.
- After a recovery, garbage on a disk that is then rolled back has no lease, and is never collected.
- A recovered certificate names the shards that have a primary sliver, whether or not they have the secondary.
- An upload that needs a hung disk, because other holders have failed, waits up to 20 s for it even if those come back. That is beyond f, and has since been [mended](bugs/D6.md).
- A plan moves shards off a full disk even if its node is in maintenance. A wrong guess blamed the planner's lower bounds, until all twelve of the unexplained seeds turned out to have a full disk.
- A pass waits about 3 s for a node that has just lost power, and as long again if another does before its next inventory query. A switch doesn't end those waits.
- An operator's change during a partition replaces the nodes that are cut off. One that starts by itself doesn't.

## False alarms

Most failures were the checks' own. The judge was written for drills, whose faults don't overlap. Each of these is now allowed for in it:

- A recovery loses uploads in parts, recovers certificates with fewer shards, and forgets holders that had nothing yet.
- A read may be cut when its blob's grace period ends.
- A restart, a partition or a hang hides a node's other faults, whose evidence is gathered anew. Four restarts are a crash loop, however short each is.
- A disk that is full at a switch loses its shards. A sick node stays if the others have no room.
- A slow disk may make a change late, by twice the time for which repair waited for it, and up to twice the bound. Its reading back counts too, but only if the change was still waiting for that. One that hangs may not.
- A node can't be seen to restart while its disk keeps it from joining, though it is then silent, or during an outage. An outage that is too short to be noticed adds to its silence.
- A part may be told that there is no such upload, if the ledger goes back while it is being sent.
- `status` doesn't tell a holder from a previous one, so the simulator's samples do. They also say how many shards it holds, since old copies don't weigh.
- A node that is killed can't be seen to restart. A ledger recovery restarts every node, and so does the check of the routine scrub.
- A disk counts as full for 30 s unless it takes a write.
- A recovery brings back a half-deleted blob, whose missing slivers were rightly deleted.
- After superseded changes, each old committee that must store the high-water mark has its own f.

The simulator's own were in counting f. Its faults keep within f at each moment, and a change's bound holds only if all since its start are within f. An old committee counts until it has heard of the switch, and a restored ledger can't say who holds what.

Its other mistakes were to call a request gentle in the millisecond of a restore, and to trust a certificate while an earlier try of the same upload was still running, which then replaced its stripes.

An independent review found that eight allowances went further than they must. All are now narrower, and the full disks hid nothing.

| what was excused | what is now |
| --- | --- |
| a cut read of a blob that was deleted however long ago | one within 2 s of the deletion |
| any refusal, while any disk was full | none, unless full or failed nodes hold over f |
| the whole cluster, for a gateway's bad link and one failed shard | that gateway's requests, while over f shards are out of its reach |
| a scheduled change that never started | one that can't be planned, once the faults pause |
| a dead node that wasn't counted, for as long as it was also partitioned | from when the partition heals, since a heartbeat may arrive then |
| after a recovery, any previous holder that was kept | one that has lost a disk, for a stripe that the recovery found weak |
| a late change, for any node's partition | for a partial one |
| timing, when the old and the new committee's failures together passed f | when either's do. Faults are still dealt by both together, except in `each-committee` |

The partial partition was a miss of the product until [change-8](bugs/change-8.md) was mended, and is no longer excused.

## Longer faults, and f in each committee

`nothing-refused` used to apply only to the 30% of seeds in which coordinators and gateways never fail. It now applies to every seed, from 2.5 s after their last fault.
A read that races a write to the same blob or name is still excused, if its 503 says so. All these runs had the stricter check. They were on 792a0ca with these changes to the simulator, except where a row says otherwise.

| case | seeds | failed | |
| --- | --- | --- | --- |
| none | 173, from 9600100 | 1 | below |
| `minutes` | 133, from 9600200 | 0 | At first the end of a run cut the long faults short. 100 seeds passed so. The run now waits for them |
| `each-committee`, with faults dealt one by one | 100, from 9600000 | 0 | In the one seed that was looked at, only 2 of 72 faults would have been held back by the old count |
| `each-committee`, with faults dealt at the switch, on 81d8dd1 | 104, from 9600400 | 0 | |
| `instant-restores`, `rotten-leavers` | 30 each | 0 | These and the next had been dropped, and are back |
| `deleted-in-rebuild` | 6 | 0 | A seed takes minutes |

In seed 9600175 a rebuild refused to go on without 17 shards of 50, where f was 10. One node had come back from an old disk and a power cut just before the restore, and another lost its disk after it.
That is beyond f, and the simulator had counted only the second. It now counts a node that had a fault just before a restore, since that can't heal without a ledger. The cause is read from the log, and not proved.

## After the fixes were merged

On ee99f49, which was the first to have all the new faults together with the fixes that had been made beside them.

| case | seeds | failed |
| --- | --- | --- |
| none | 2,000, from 9800000 | 6 |
| `each-committee` | 30, from 9810000 | 0 |
| `minutes` | 30, from 9820000 | 0 |

| seed | what it broke | why |
| --- | --- | --- |
| 9800185, 9801838 | `fsck` was never clean | [F1f](bugs/F1f.md): the coordinators never reached a node that had the address of one without power |
| 9800297 | an upload was refused within f | F1f, at a gateway |
| 9801107 | a change took 12.8 s of 12.5 | It waited for a holder that only had to read back, and whose disk seems to have hung unnoticed. That is read from the log, and fits the hung stayer of [change-22](bugs/change-22.md), which has been mended since. The seed passes now, with another history |
| 9801704, 9801722 | a lost file was not noticed in time | The node was waiting to join all that time, so it reported nothing, had not been told dead-after, and spot-checked every 10 s. The check now allows for that |

Seed 5 of `damaged-disks` failed on ee99f49 too, and with the fixes above. A node had found its log cut short, but was still forgetting what was in it, about one slice and axis every 0.1 s, when its 4.5 s were up: [store-14](bugs/store-14.md).

On e345fdc, 4 of 2,000 seeds from 9900000 failed, and none of 200 with `--rot` from 9910000.

**Seed 9900241** was a false alarm. A read of a blob that didn't exist got 503, and not 404. One holder of the old committee was down at the switch, and another failed just after its handoff, before it had been heard.
That is 2f shards of a committee whose change was still running, and [a denial needs all but f of it](vouching.md). The judge now counts such witnesses. It deals the same faults as before, and the seed has the same history, of which 3.7 s more are beyond f.

## More seeds of e345fdc

Each was replayed with its fix, had the same history up to the moment that went wrong, and then passed.

| seed | what it broke | why |
| --- | --- | --- |
| 9901576 | a healthy node was replaced | [E5c](bugs/E5c.md): a disk fault of 0.9 s took its age from the partition before it |
| 10000215 | the same | [change-16b](bugs/change-16b.md): a node in maintenance nearly filled its domain |
| 9901662 | a slow upload took 11.4 s | The simulator's own fault, below |
| 10001449 | a holder was not ready by the bound | [moved-holder](bugs/moved-holder.md): decoders went on calling its old address. The fix was switched on just before, since it alters earlier decodes too |
| 10000850 | a node exited | A false alarm. It was wiped just before a rebuild, which left it out, and the operator retired it before it had joined again. That [ends its secret](bugs/F1d.md), and it exited saying so. Only such a node, with that message, is now unplugged |

In seed 9901662 the only gateway was frozen five times, for 14 to 23 s each, and ran for under 3 s in between. A slow editor pauses for 3 s, which the judge excuses at the start of each try. But the simulator ran that pause on the gateway,
so it began only at the thaw, was charged to the cluster, and outlasted four thaws. All but 0.1 s of the stall was that pause. It now counts from when the editor sends, as a drill's does, and the upload ends 0.3 s after the first thaw.
The judge is unchanged. This was replayed with the change switched on just before that upload, since it alters earlier ones too.

**In seed 10001412** a release took 10.1 s, of 10. After 1,650 s the simulator's ending released 1,984 blobs in one instant, none of which was there. About 7 s of it were one round trip for each under the ledger's lock: [ledger-3b](bugs/ledger-3b.md).
The check and the burst are unchanged. It was not replayed with the fix.

**An independent check** read the excuse for seed 10000850. It takes a node that `status` named as left out, the operator's `retire`, and that very message, and it lapses once the node has joined. Such a node holds no slice.
It stands even if that `retire` was refused, which is the only slack. The check also read the heartbeats that `a_restart_counts_against_f_only_if_the_disk_has_gone_back` now repeats: its assertions are the same.

## Seeds of 222ae145

Five of the first 1,500 from 10200000 failed.

| seed | what it broke | why | with the fix |
| --- | --- | --- | --- |
| 10200145 | a node exited | [undone-retirement](bugs/undone-retirement.md) | the same history up to that heartbeat, and it passes |
| 10200192 | a healthy node was replaced | [change-16c](bugs/change-16c.md) | the same history up to that plan, and it passes |
| 10200353 | a rebuild with every node was refused | [recovery-2d](bugs/recovery-2d.md): one 0.5 s before had left out an empty volume | not replayed |
| 10200549 | a rebuild went on without three slivers of a stripe, where f was 2 | A false alarm. A listed holder had lost the third to rot, and only its unlisted predecessor had it still. The simulator [no longer counts that](bugs/recovery-2e.md) | not replayed |
| 10201393 | a change ran for 16.7 s of 14.7 | Probably as seed 35, below: the margin was −2, and it waited for two holders that were back and still healing. Why one took 9.9 s was not traced | not replayed |

**Seed 0 of `returning-holders`** failed on ed0174b4, and passes since by chance: a change ran for 17.0 s of 14.6. A sound holder took 15 s over two stripes, while four other nodes became uncallable or died one after another.
Each that had no diagnosis yet cost it a timeout of 3 s, and the fixed part of the bound has room for about three. Whether they held over f shards was not established. It became [change-8c](bugs/change-8c.md).

**Seed 35 of `returning-holders`** failed on 6ceee3aa: a change outlasted its bound by 0.2 s. Two holders could not be called, a third had restarted three times and was still healing one stripe, and then a fourth restarted.
That is 11 shards of a volume where f was 10, since coming back undoes no failure, and a change must not finish without so many. It finished 0.1 s after the third had healed. The simulator had stopped counting that one 2.5 s after its last fault.
The judge now leaves out of a change's time, and of nothing else, the moments in which over f shards have a fault, or have failed in that change and are not ready. It deals the same faults as before.

**An independent check** replayed that seed, and agreed that the old judge was wrong. The stripe had waited for two nodes in turn that couldn't be called, and had no diagnosis yet. But it found the new judge too lenient, since it took the coordinator's word
for who had failed, and counted slow disks. A holder now counts only if the simulator has dealt it a failure since the switch. Seed 10201393 of 222ae145, the only other to fail of its first 1,500, is the same: a change was 2 s late, with 12 shards failed for 6 s where f was 10.

**Seed 13 of `checked-rot`** failed on 0fa09443: [recovery-2g](bugs/recovery-2g.md).

## Seeds of f5fe1444

That is the last commit to change the product. **Ten of 4,750 from 11000000 failed, and all ten still do.** None is known to have lost data or given a wrong answer. No run since 6b9345b has had 10,000 seeds, or 2,000 without a failure.
All but the last two were replayed, and their causes are read from the log and the code.

| seed | what it broke | why |
| --- | --- | --- |
| 11003603 | a rebuild went on without over f shards | [recovery-2h](bugs/recovery-2h.md), which is open |
| 11002094, 11004119 | a healthy node was replaced | [E5d](bugs/E5d.md), since fixed |
| 11003677 | a rebuild with every node was refused | [recovery-2d](bugs/recovery-2d.md), which is open |
| 11003030 | a release got 410 for a blob that the judge thought held | Probably a false alarm. The upload was never acknowledged, and the simulator's ending dropped its hold with a call that the history leaves out. That is inferred, and not seen |
| 11004199 | an upload was refused within f | Probably a false alarm. A node that still couldn't join was counted as healed, and was given shards when its retirement was undone |
| 11000183 | a node refused to start | A false alarm. A fault took one identity file and both checkpoints, and a kill had probably torn the other identity. That refusal is documented |
| 11000341 | a rebuild went on without three slivers of a stripe, where f was 2 | A false alarm. The third was a stray on a node that had taken another's address, which no certificate counts. The rebuild gave up no blob |
| 11004714 | a node refused to start | Not traced. Its message is that of 11000183 |
| 11002902 | a rebuild was refused within f | Not traced |

### The four that were left, replayed

Each has the same failure on d0dc5ecb. None is a bug of the product, and the simulator had the same faults on a2d5058f.

| seed | what happened | what the simulator does now |
| --- | --- | --- |
| 11003030 | A completion committed on a gateway that then froze for 22 s, so its editor had no answer. The ending dropped that hold with an admin's call, which the history leaves out, and 7 s later the blob was rightly gone | It first releases each holder of such a blob, in the history |
| 11004199 | A node moved, and retired before it could join again. The ledger takes no note of a retired node's join, so when that was undone it had shards at its old address, until its old self counted as dead. With another node killed, over f shards had failed | A move lasts until the ledger has the new address |
| 11004714, and 11000183 | A crash tore one identity file, and a fault then took the other and both checkpoints. The node refused to start, as documented | After just that damage, and with that message, the operator empties the directory |
| 11002902 | One holder was dead for a whole change, and another was wiped after the restore. They had 5 shards, where f was 4, of just the three volumes that the refusal named | A holder that has missed a finish counts as a lost disk while the ledger is restored |

For 11000341, a stray no longer counts as a sliver that a rebuild must miss. And the excuse for seed 10000850 now lapses if the `retire` was refused.

## Seeds of a2d5058f

Four of 500 from 12000000 failed. None lost data or gave a wrong answer.

| seed | what it broke | why |
| --- | --- | --- |
| 12000127 | a change took 19.9 s of 14.5 | A slow disk, which [no metric showed](bugs/reading-back-gauge.md) |
| 12000136 | a healthy node was replaced | [E5e](bugs/E5e.md) |
| 12000273 | a rebuild was refused | A deleted stripe was left on n − 2f shards, and one of those had lost its file. [That refusal](../docs/ledger.md) is documented. The operator now adds `--abandon-volumes` as it says, but only for a stripe of no watched blob that the disks really have too little of. Giving up a blob would take another flag |
| 12000313 | a node refused to start | As 11004714. Here the log shows the write that tore the identity |

Then 801 more ran on three later builds, as other fixes landed: 234 ordinary seeds, 130 of `returning-holders`, and 29 or 30 each of `--rot` and of fourteen other cases. Four failed, and none of the 327 on the last build, df2e3aca.
**That makes 1,301 seeds, where the aim was 2,000.** The machine was too busy for more, and later commits have had none.

| seed | what it broke | why |
| --- | --- | --- |
| 12200039 of `returning-holders` | a change took 16.6 s of 14.6 | [change-8c](bugs/change-8c.md) |
| 12300013 of `real-delay` | an upload was refused within f | [F1g](bugs/F1g.md) |
| 12300198, and 12300313 of `short-lists` | a retired node was needed | A holder's identity rotted just before a rebuild, which took it for retired, and `status` offered it for erasing. The first fix of [twice-4](bugs/twice-4.md) had caused that, and 57ca3e0a mends it. df2e3aca had an excuse for it, which has been taken out. On d699b160 the first has that rot at the same moment, and passes. The second has another history |

## Seeds of 6764a41e

14000000 to 14001999 were run, with 93,559 epochs and 161,528 faults. Ten failed, and none of those lost a blob.

| seed | it said | what it was |
| --- | --- | --- |
| 14000274 | a release succeeded for a blob that had answered 410 | A false alarm. The blob was released before a backup and deleted after it, and the rebuild [brought it back](bugs/B4.md). The judge knew that a backup may lack a client's write, and now also that it may lack the deletion |
| 14000370 | something loops, or is deadlocked | A false alarm. The simulator takes 30 s of real time without a step for that, and the machine stood still. It passes when replayed |
| 14000375 | the last copy of a certified shard was deleted | A false alarm, which the simulator can still raise. A rebuild recovered an upload that had never been confirmed, and a retired node with 3 of its 20 slivers was then unplugged. The retry's certificate counted the other 17, which were all there. The check took those 3 for acknowledged |
| 14000804 | a retired node was needed | A node retired, that was undone, and the ledger was lost a second later, while the coordinators were cut off. By reading, the rebuild went by the node's own note, since [in doubt a node counts as retired](../crates/recovery/src/retired.rs). It was unplugged with 6 slivers of a new stripe. The other 44 were there, and n − f was 40. So it cost margin until they were rebuilt. [The record of edits now overrules that note](bugs/eighth-1.md), if the undoing was confirmed; the seed was not replayed |
| 14001532 | a retired node was needed | A holder was down through a change, and was then told to retire. A rebuild with no backup took it for retired, and it was unplugged with 2 slivers that nobody had rebuilt yet. The other 18 were there, and n − f was 16. The simulator can still raise it |
| 14001637 | as 14000274 | The same order of events: a release, the backup, a 410, and the rebuild. Neither was replayed with the mended judge |
| 14001435, 48, 51 and 53 | as 14000370 | They had next to no share of the processors. Each passes when replayed |

## Seeds of a2989d83

21000000 to 21001999 were run. Those that passed had 94,856 epochs and 171,788 faults. **Two failed, and both are false alarms.** None lost a blob or gave a wrong answer.
That commit is not the release's. Of later ones, 288dcdba passed seeds 0 to 39.

| seed | it said | what it was |
| --- | --- | --- |
| 21000820 | a rebuild was refused, for 2 shards of 6 where f was 1 | A newcomer was wiped while it had no shards, which is within f. A switch gave it some 0.9 s later, while another holder had yet to heal of lost files, and the ledger then went back. The operator now adds `--abandon-volumes` for just those volumes in which holders of over f shards have lost data, and had a fault within 2.5 s of the restore or since. On 288dcdba the seed has that wipe at the same moment, and passes |
| 21001777 | no name was put for 12.8 s | Only one put was tried in that time, once, through a gateway that was cut off. The next was due 7.5 s after that one had failed, and took 0.07 s. The judge counts the time in which nobody tried, and can still raise this |

## Planted bugs

`scripts/plant-bugs` builds one copy with every bug behind a switch, and tries seeds from 0 until one fails that passes without the bug.

| bug | seeds, as it was written | on abd20a5 | on 4aaff78 | found there by |
| --- | --- | --- | --- | --- |
| rule 1: the last epoch's acknowledgements certify a stripe, from whichever nodes | 1 | 1 | 4 | the last copy of a certified shard is never deleted |
| rule 2: a sliver that isn't live is garbage, though its lease is open | 1 | 1 | 1 | the last copy of a certified shard is never deleted |
| rule 2: the ledger certifies under a closed lease | 85 | 255 | 125 | the last copy of a certified shard is never deleted |
| rule 3: a slice that has moved stays ready | 1 | 1 | 1 | a retired node is not needed |
| rule 3: a report from an earlier epoch makes a slice ready | 4 | 22 | 4 | a retired node is not needed |
| rule 4: old copies go at the finish, though their successor has failed | 2 | 2 | 2 | a retired node is not needed |
| rule 4: old copies go before the change has finished | 1 | 1 | 1 | a retired node can be wiped |
| rule 4: a release also ends a tenure that began after it | 103 | 103 | 194 | the last copy of a certified shard is never deleted |
| rule 5: a coordinator denies a blob without proving that its ledger is the real one | 16 | 203 | 132 | a ledger that has gone back takes no write |
| rule 6: a ledger that is behind the nodes' high-water mark goes on as if it weren't | 1 | 4 | 1 | the last copy of a certified shard is never deleted |
| rule 7: slivers aren't checked when they come off a disk | 4 | 2 | 4 | every sliver has the right bytes |
| rule 7: a failed sync is tried again, and believed | 45 | 1 | 250 | the last copy of a certified shard is never deleted |
| an upload is answered before nodes have stored its high-water mark (journal/independent-check.md) | 33 | 33 | 11 | a certified blob is never not found |
| a holder that lacks its stripes doesn't count against f (35f07ed) | 1 | 1 | 13 | status claims no more margin than the disks have |
| a node that has missed uploads doesn't count against f (0.1) | 82 | missed in 500 | 1,022 | status claims no more margin than the disks have |
| a node that can't be called passes for a healthy one (0.1) | 2 | 2 | 22 | a sick node gets no shards in a later change |
| a disk that refuses reads doesn't count against f (0.1) | 2 | 1 | 43 | status claims no more margin than the disks have |
| a node in a crash loop is never dead (0.1) | 2 | 2 | 68 | status claims no more margin than the disks have |
| a node whose disk takes no writes is given shards again (0.1) | 59 | 8 | 91 | a sick node gets no shards in a later change |
| healthy nodes are replaced as a partition heals (0.1) | 174 | 174 | 111 | no healthy node is replaced |

The renewal loop is planted too: it took 64 seeds on 4aaff78, and the first two of its own case both find it. The release that ends a later tenure was missed in 100 seeds, until the
operator learned to bring a retired node back while it is cut off from the coordinators. The sliver check at the end of a run was added for rule 7.
The missed uploads show only if repair is slow for 10 s while nothing else lowers the margin, and about one seed in a thousand has such a moment.
`a_node_that_has_missed_uploads_counts_against_f_until_it_has_caught_up` tests that directly. The counts vary widely from one commit to the next, so the fixed hundred seeds are a smoke test, and a release needs thousands.

SQLite has no deposed primary, so rule 5's bug is found only through a restore. The failover tests have the rest of that rule.

### On e345fdc

All 30 built. **27 were found, and three were not.** The machine was busy, so the rarer ones had far fewer seeds than the script's default.

| bug | seeds | with | found by |
| --- | --- | --- | --- |
| `rule-1-old-committee` | 2 | | a retired node is not needed |
| `rule-2-open-lease` | 1 | | the last copy of a certified shard is never deleted |
| `rule-2-closed-lease` | 66 | | the same |
| `rule-3-moved` | 9 | | status claims no more margin than the disks have |
| `rule-3-old-report` | 8 | | a retired node is not needed |
| `rule-3-unread` | 1 | `--rot` | a change ends |
| `rule-4-unready` | 4 | | a retired node is not needed |
| `rule-4-unfinished` | 1 | | a retired node can be wiped |
| `rule-4-tenure` | **missed in 143** | | |
| `rule-5-unproved` | **missed in 300** | `lost-ledgers` | |
| `rule-6-unnoticed` | 7 | | a certified blob is never not found |
| `rule-7-unchecked` | 13 | | the last copy of a certified shard is never deleted |
| `rule-7-failed-sync` | 18 | | the same |
| `no-high-water-mark` | 1 | `lost-ledgers` | every acknowledged hold stands |
| `lacking-holder` | 7 | | status claims no more margin than the disks have |
| `missed-uploads` | **missed in 60** | | |
| `uncallable` | 22 | | a sick node gets no shards in a later change |
| `refused-reads` | 12 | | status claims no more margin than the disks have |
| `crash-loop` | 9 | | status claims no more margin than the faults leave |
| `unwritable-assigned` | 14 | | a sick node gets no shards in a later change |
| `partition-replaces` | 44 | | no healthy node is replaced |
| `renewal-loop` | 2 | `instant-calls` | time passes |
| `page-taken-for-whole` | 1 | | a retired node is not needed |
| `short-file` | 11 | | a node notices a lost file |
| `bad-sector` | 9 | | each change finishes within its bound |
| `passing-zeros` | 6 | | the last copy of a certified shard is never deleted |
| `rotten-identity` | 1 | | once faults stop, the garbage goes |
| `unvouched-denial` | 25, and missed in 40 ordinary ones | `lost-ledgers` | a certified blob is never not found |
| `short-list` | 3 | | a rebuild that lacks over f shards changes nothing |
| `unreplayed-edits` | 3 | | every acknowledged hold stands |

- `change-8` was added later, to show that the judge still finds it. Three seeds of `returning-holders` did, on f5fe1444.
- `rule-4-tenure` and `missed-uploads` took 194 and 1,022 seeds on 4aaff78, so these misses show little.
- `rule-5-unproved` is probably hidden by a later fix. It skips the coordinator's own rollback check, and a denial, a confirmed upload and a node's deletions now each need the nodes' marks as well. That is from reading.
- Each of those three now names a test in `planted-bugs.toml`, which the script runs with the bug and without. Each test was seen to fail with its bug on a2d5058f, and to pass without.

**A planted bug also changes a seed's history, so the seed may fail for another reason.** The script can't tell: read the check that it names. The table leaves out two such seeds. The others were not traced.

| seed | what it was |
| --- | --- |
| 10 of `lost-ledgers`, with `unvouched-denial` | a real bug, [recovery-2f](bugs/recovery-2f.md) |
| 142, with `rule-4-tenure` | a rebuild was refused with every node listed. After superseded changes one wiped node was the holder of one shard and a previous holder of another, which the rebuild counts as two, where f was 1. The simulator had dealt that as within f, and still can |

## The simulator in release 0.2

| | |
| --- | --- |
| `scripts/simulate 42` | one seed. The last line is a hash of its trace, which is the same in each run of the same code |
| `scripts/simulate 42 --log` | with every process's log. `--log info,simulator=debug` adds each event of the history, and `simulator=trace` each sliver that comes to a disk or leaves it |
| `scripts/simulate 0..5000` | many seeds, one on each core or `--jobs N`. It counts epochs, and lists the seeds that failed |
| `scripts/simulate 1 --weeks 52` | a year of the archive's changes: 2,000 nodes, 160 replaced each week, 30 of those crashing mid-handoff. It takes about 30 minutes and 7 GB |
| `scripts/simulate 1 --storm at-once` | one change in which nodes fail, with the bytes and seconds that repair took beside their [limits](../crates/simulator/src/storm.rs). `--help` lists the storms. These and `--weeks` use the grid, unless given `--red-stuff` |
| `scripts/simulate 1 --storm at-once --shards 1000 --tolerate 75 --grid-column 10` | the same with another shape, here that of `--profile archive`. The fleet is resized, so that the nodes that fail have the same part of f |
| `scripts/simulate 0..100 --case each-committee` | seeds that are narrowed to one [case](../crates/simulator/src/cases.rs). In this one the old committee and the new each lose f shards at every switch. In `minutes`, one fault in twenty lasts 25 to 200 s. In `real-delay`, nodes keep garbage for three days |
| `scripts/simulate 0..100 --rot` | ten epochs in each of which f shards rot or crash, with no reads and no `fsck`. Each change must keep its bound, and nothing may be lost |
| `scripts/simulate 0..100 --turns one-stripe` | the archive's profile, with rot in chosen slivers. `--help` lists the other attacks |
| `scripts/plant-bugs` | puts [known bugs](../crates/simulator/planted-bugs.toml) into a copy of the code, and reports how many seeds each takes to find. [Three](#on-e345fdc) that seeds miss must each be found by a test |
| `scripts/simulate 1 --failed-holder returns` | one change with holders that can't be ready in time. It must keep its bound, and give up on nobody else |
| `scripts/simulate 1 --red-stuff --crowd NAME` | nodes that share a saturated machine. `flood` offers them five times their capacity. Some show known issues, and so fail |
| `cargo test -p simulator` | the first hundred seeds, a small archive, the storms on both codes, and that a seed repeats |

A change to the code changes what a seed does, so name the commit with the seed.

### What a seed draws

[`scenario.rs`](../crates/simulator/src/scenario.rs) has the ranges.

- **A cluster:** either code, n from 4 to 50, f, the nodes' sizes and failure domains, coordinators, gateways, the repair rate, dead-after, latencies, and pages as small as one lease or one extent.
- **30 to 60 changes,** by an operator or on schedule. Some are superseded, and some double or halve the fleet. A retired node is unplugged at once. Nodes go into maintenance, and may overstay it.
- **A workload:** uploads, parts, duplicates, aborts, cut and misnamed uploads, reads, ranges, holds, deletions and revivals. Objects are put, deleted, read, listed and undeleted, versions locked and removed, and buckets and tokens made and removed.
  A version must be there within its grace, and every acknowledged edit of a bucket or a token must stand at the end.
- **About half the [kinds of fault](../crates/testkit/src/fault.rs),** which overlap, and are often aimed at a switch, an upload or the middle of a commit.
  Nobody is told to look for rot. A quarter of the seeds go beyond f, and some of those lose data. A third leave some faults in place for good.
- **Damage,** to a node that is running or down: flipped bits, a bad sector, zeros, files that are deleted or cut short, and an identity that has rotted. A disk may give only zeros for a while, or be taken for the other kind at a restart.
- **Floods,** in a quarter of the seeds that keep their ledger: bursts of 100 uploads, whose editors hang up at any stage.
- **Moves.** A node comes back at a new address or at another's old one, and a newcomer may take its own.
- **The ledger's loss.** It has outages, and goes back to a backup. Half the time that is unannounced, often under a coordinator that has slept through it all and can't hear the nodes.
  It is then rebuilt, sometimes with no backup, and half the time after a try without more than f shards.
  Only `--case short-lists` rebuilds without up to f, since [a few such rebuilds are refused](bugs/recovery-2d.md).

### What it checks

The [judge](../crates/testkit/src/judge) holds the clients' history against each promise, as it does a drill's. The simulator also sees every disk:

1. **The last copy of a certified shard is never deleted,** unless a fault took the copy that it was released for.
2. **A retired node is not needed:** the same still holds without it.
3. **`status` claims no more margin than the disks have.** A fault takes time to notice, so a missing shard counts only after the time below,
   with D for dead-after. The time begins anew when a coordinator or the ledger has a fault and when another fault of the node [hides](../crates/testkit/src/fault.rs) this one.
   Rot counts once something has read the sliver.

   | a shard whose node | counts after |
   | --- | --- |
   | is dead or frozen | D + 2 s |
   | keeps restarting | D + 3.2 s, and 6.8 s at least |
   | fails reads or writes | 5 D / 4 + 2 s |
   | can't be called | 4 D / 3 + 5 s |
   | is well, but lacks a sliver that nobody else has | 10 s |
4. **Once faults stop, everything heals and the garbage goes,** within 120 s each. Then every working node has exactly its shards of the blobs that are kept,
   and each sliver is what its stripe encodes to.
5. **A node in maintenance keeps its slices, and is given no more,** unless it is leaving.
6. **Load alone makes no node dead,** nor does a rebuild, in a run that deals no other faults.
7. **A node that has lost a file can read all that it claims,** from its next start, or after 5 D / 4 + 2 s of running. One that waits to join has not been told D, and has up to 14.5 s. That is asked only of disks that have had no rot.
8. **A rebuild does without f shards, and refuses to do without more,** leaving every row as it was. A node that it left out is turned away, and keeps its data. Every acknowledged hold stands.
9. **No process exits once it has started.** A node may fail to start while its disk is full or failing, or if it was retired while a rebuild had left it out, which ends its secret, or if a fault has taken one identity file and both checkpoints, and a crash has torn the other. A coordinator may while the ledger awaits its rebuild.

### What it can't see

[The journal](simulation.md) has the longest runs, the seeds that still fail, and what the checks excuse.

It has no PostgreSQL, HTTP or S3, no threads, and, except with `--crowd`, no cost of computing or limit on bandwidth. Blobs are small, and so are stripes.
Blocking work waits for the disk and then runs in one piece, so a reader never races the store's writer, and the store never sees one read hang.
Only the wall clock can be wrong, and nodes don't time their disks.

A disk has one bad sector at most. Its files are never moved, or replaced singly by old copies, and it never loses both its identity files. No two blobs have the same content.
The ledger goes back whole, and never has two copies that take writes. Every fault is healed before a rebuild, which meets none but its own death, and is told to give a volume up only when it asks for that, over a deleted stripe that can no longer be read.

An ordinary seed keeps the failures of the old and the new committee within f together, and ends nearly every fault within five times dead-after, or never. The cases `each-committee` and `minutes` go further, but `cargo test` doesn't run them.
No seed has the default dead-after, or a fault of hours that then ends. A single refusal counts only while the cluster is within f, and no coordinator or gateway has had a fault for 2.5 s.

Other tests cover part of that. The [drills](../docs/drills.md) have real processes, HTTP and S3, but stay within f, never restore a ledger and cut no power. The cluster tests go beyond f, restore ledgers and
run PostgreSQL, but only in scripted scenarios. In this repository's tests only simulated disks lose power.

### Keeping code simulable

Product crates get tasks, threads, sockets and the wall clock from [`host`](../crates/host/src/lib.rs), and [clippy](../clippy.toml) refuses the other ways.
`rand`, `HashMap` and `select!` need nothing, since the simulator replaces the `getrandom` that seeds them.
