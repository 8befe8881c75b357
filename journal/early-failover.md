# Ending a lease early

Losing the primary's machine stalled uploads for 26 to 29 s, of which 20 were Patroni's least lease and 3.5 the wait for a synchronous standby. A primary whose disk hung [kept the lead for ever](bugs/sick-ledger.md).

The lease was never the fence: etcd may [revoke it at any time](bugs/roll-4.md). A primary confirms only through the one standby that `/sync` names, and names another only by comparing and setting `/sync`. So that standby may take over whenever it likes, and a wrong guess costs a failover but no commit. The [model check](unconfirmed-primary.md#the-model-check) has no lease at all.

## Noticing

Each standby asks the primary four times a second for an answer, and for a commit that waits for no standby. It also times its own PostgreSQL, and a sync of its own disk.

| the primary is | when | counted only while |
| --- | --- | --- |
| silent | it hasn't answered as a primary for 3 s | the standby's thread and PostgreSQL take under 0.5 s |
| late | no commit has taken under 0.4 s for 6 s | the same, and the standby's own syncs are four times as quick |

The verdict is a tag in Patroni's status. The synchronous standby takes over if every other standby has it too, if it has run ever since it caught up, and if it has the recorded position. One transaction takes the leader key and `/sync`.

The primary watches its standbys by `flush_lag`. If the synchronous one takes over 0.4 s for 3 s, and the other under a quarter of that, `/sync` passes on [as ever](bugs/sync-gap.md).

| option | |
| --- | --- |
| the primary judges its own disk | Its Patroni, its etcd and its log may be on that disk. It can't report its own loss either, so there would be two mechanisms |
| a shorter lease | Patroni allows none under 20 s, and a busy primary would lose it |
| deleting the key, and leaving the rest to Patroni | A primary that is only slow takes it back at once, and standbys don't race while it answers |
| taking the key, and `/sync` in the next loop | The old primary sees its standby leave, and may name the third in between |
| `ANY 1` of both standbys | The old primary would confirm through the third. The model loses a commit in three steps |
| watching the WAL that arrives | An idle ledger looks like a hung one |

## The rest of the stall

- **The third server may be ahead of the successor,** and surely is if a slow primary goes on sending. It would need a rewind, which waits for a checkpoint, while commits wait for it. So the successor first waits until the third streams from it, and fetches whatever that has more.
- Patroni makes a standby's slot only after the promotion, so the successor makes it beforehand.
- Patroni looks once a second whether the promotion has ended, and whether a standby has joined. Both now take a tenth of that.
- If the lost machine also led etcd, a call that was under way waits for its timeout of 3 s. That runs beside the 3 s of silence, and is why a shorter silence would gain little.

## Runs

An independent rig ran the packaged fleet of 100 nodes in namespaces, on 32 shared cores with disks in memory, under 400 uploads and 800 reads a minute. Each figure is the longest time with no upload, in seconds, and then the load average. No run lost a blob or needed an operator, and none had a change of role besides the one for its fault.

| fault | before | first run | second | third |
| --- | --- | --- | --- | --- |
| the primary loses power | 29 | 6.5 at 98 | 7.3 at 111 | 7.2 at 161 |
| it is frozen | 29 | 6.3 at 130 | 6.2 at 103 | 6.8 at 140 |
| it is cut off | 26 | 6.6 at 159 | 6.7 at 100 | 6.3 at 164 |
| its PostgreSQL is frozen | 26 | 5.8 at 154 | 6.3 at 95 | 8.7 at 263 |
| its syncs hang | until the fault ends | 8.8 at 100 | 8.7 at 138 | 12.0 at 351 |
| they take 1 s | 29 | 4.2 at 153 | 9.0 at 101 | **15.8** at 269 |
| the synchronous standby's take 1 s | 7, and it kept its role | 7.1 at 158 | 9.5 at 104 | 5.2 at 277 |

The aims were 10 s for the first four, and 15 for the rest. One run missed. In it the successor's Patroni took over 4 s from taking the key to naming a standby, where it usually takes 1.5. In the four runs at over 260 the fleet was also short of processors, so some first tries got 503. These runs came before the mend of `flush_lag`, below. One earlier run of each fault, at loads of 51 to 151, gave 7.1, 6.7, 5.8, 5.9, 8.7, 9.2 and 7.5.

Of the 32 [faults of one machine](patroni.md#faults-of-one-machine), 26 were run, at loads of 250 to 430. None lost a blob, and the longest gap between uploads was 10 s. Before, cutting the primary's Patroni or etcd off, or pausing that etcd, took 17 to 19 s. They now take 7 to 9.

A fleet of 8a78b3d5 was [rolled](../tests/regression/upgrading/a-ledger-rolls-from-8a78b3d5-and-back.py) forward, and two of its machines back, and lost its primary after each step. That took 6 or 7 s when both standbys were new, and otherwise 26 to 28.

[The script for a busy ledger](../tests/regression/deploying/a-busy-ledger-fails-over-for-nothing.py) ran for 15 minutes at loads of 260 to 430, which came from builds and tests and not from its own spinners. No role changed. It then ran for its hour on cc34f8d3, on two cores with four spinners each, while the machine's load was 120 to 2,190. It saved 6,950 blobs, none failed, and no role changed.

The seven faults ran three times more, with lightly optimised builds at loads of 100 to 420. The first round was on cc34f8d3, and the others had the standby's lookups. No upload failed or got 503 at its first try, and nothing had to catch up.

| longest stall, s | power | frozen | cut off | PostgreSQL frozen | syncs hang | syncs take 1 s | the standby's do |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first | 7.1 | 7.3 | 6.7 | 5.5 | 10.9 | 6.1 | 6.0 |
| second | 6.3 | **10.6** | 7.9 | 7.1 | 9.6 | 8.7 | 3.2 |
| third | 6.1 | 8.3 | 7.7 | 8.8 | 8.3 | 9.5 | 5.2 |

In the run that missed, a calm upload took 0.9 s, and not 0.04. Three more runs of that fault, with an optimised build among twelve fleets on 32 cores, stalled for 6.0 to 6.9 s. Reads' p99 in the first four faults was 3.9 to 5.1 s in the first round, and 3.0 to 4.1 in the others.

## A standby answers lookups

At first this was not built, since reads wait out 10 s anyway. But on separate machines a failover stalled reads by ID for 6.3 s, and with two ledger machines off a gateway served only what it had seen before.

Once a gateway counts the ledger as away, which takes 3 s at most, it also [asks the standbys](../crates/ledger/src/standbys.rs), in a lane of its own. The danger is a standby that is hours behind, or another cluster's.

- **A standby counts only if it has the coordinator's last commit.** So it knows of every deletion and takedown that this coordinator does. Checking its lag would have trusted a clock, and a server that was cut off shows none.
- Only a blob that it finds counts. It never gives a 404, a name, a scope or a duplicate.
- The answer is treated as a stale entry of the cache: the nodes are asked whether the blob is garbage, and the next read asks the primary again.

## What we got wrong

- At first a primary that said why it refused a connection counted as alive, for fear of a failover at each clean stop or new password. But a primary that has lost etcd demotes itself and keeps its key, and a clean stop can take as long as its checkpoint. Both are outages, so any failure counts.
- We took a standby with no `flush_lag` for one of which nothing is known. But PostgreSQL clears it whenever a standby has caught up, so it was the best one that was passed over. The trials' load hid that. Under a lighter one a late standby kept its role for over a minute.
