# With two sound machines, one leads

Independent tests lost no commit in 34 random pairs of faults, but found seven cases that left the fleet down until somebody came. They are of three kinds.

| kind | bugs | rule |
| --- | --- | --- |
| a standby took the primary's fault for its own, and dropped its copy | [5](bugs/r3-operator-5.md) | no copy goes while it may be needed |
| a primary kept its role by a probe that did none of its real work | [1](bugs/r3-operator-1.md), [2](bugs/r3-operator-2.md), [3](bugs/r3-operator-3.md) | the probe grows a file, reads, and must reach the standby |
| two servers each left the lead to the other | [4](bugs/r3-operator-4.md), [8](bugs/r3-operator-8.md), [9](bugs/r3-operator-9.md) | only `/sync`, the record and the timelines veto for ever |

We kept Patroni's race. One function that names the successor would have had to agree with 0.3.0's race during a roll, and across a one-way cut two servers would each name the other.

## Copies

| option | |
| --- | --- |
| copy anew only while the other standby gets on | With the third machine off, a standby that really is stranded would never heal, and commits wait for it |
| make the new copy while the old server runs | If the fault heals, the old one confirms commits that the new one lacks, and the swap loses them |
| **stop, move the old one aside, and put it back if the copy fails** | Chosen. With room it is always safe. Without room it takes the other standby's progress, and a `/sync` that doesn't name this one |

The old copy is discarded before the new one starts, and not after as before. Otherwise a crash could leave it to be put back over later commits. A copy is ended once its source has lost the lead. Patroni's `cancel` sends SIGTERM only to the shell script, and would leave `pg_basebackup` writing into the next try's folder, so the whole family is killed.

## Real work

| option | sees | misses |
| --- | --- | --- |
| the standbys' commit also spills 4,000 rows to a temporary file, and reads them | a full disk, and a PostgreSQL whose reads hang. It works on a primary of 0.3.0 | a device whose reads hang, since the file is cached |
| each Patroni grows a file, syncs it, drops it from the cache and reads it, and tags itself after 3 s without | that device | a fault of only some files |
| a standby whose own position stands for 6 s, while the primary commits | WAL that can't be read or sent | |
| a table for the probe | | It would be in every backup and dump, and would wait for locks |

All three are used, since each misses what another sees. They only feed the old verdict, so a takeover still needs both standbys, each with a disk that passes. So three disks that fill together depose nobody, and with the third machine off a full primary goes on serving reads.

We thought of having a primary give way once both standbys accuse it, whether or not one can take over. Two standbys that both need a copy would then depose it just as their copies began, each time.

## The model

[`lead_model.py`](../crates/shardtide/tests/cluster/lead_model.py) checked only that nothing is lost. To copy Patroni's race into it would have proved our reading of Patroni, and the bugs were in what we had not read. So [`somebody_leads.py`](../crates/shardtide/tests/cluster/somebody_leads.py) takes each of its worlds, crashes every PostgreSQL, keeps at most one machine away, and runs the packaged loop itself on each of the others. That is 2,787 distinct crashes, in two orders, and twelve requests for a switchover in the nearest. Somebody must lead, with every confirmed commit.

| without | the shortest way to no leader |
| --- | --- |
| rule 15 | a request whose candidate `/sync` doesn't name (operator-4) |
| rule 16 | two writes, a takeover, a promotion (operator-8) |
| rule 17's fetch | a write, a takeover, and the third streams from the old primary (operator-9) |
| rule 17's stand-in | **new:** a write, a takeover, a promotion, the third follows, and the successor stays away. The old primary is beyond the fork, and waits for the third, which `/sync` doesn't name |

It shows none of these to be needless. It can't say that of rules 2 and 6, since its disks lose nothing.

The last two need a fact that nobody recorded: that the successor has confirmed nothing yet. Rule 9's note can't be written at the takeover, since the old primary may still be confirming through the successor. A marker on the successor's own disk would go back in time with that disk. So `/sync` lists the timelines that were claimed since a standby was last named. For that a timeline is now claimed before `/sync` is written, and not after. A standing note is also carried through a takeover, where it used to be erased and written again.

With one commit and two promotions, which CI leaves out, it passed on 4,851 crashes.

The safety check has the list, and both releases' steps. With each step free to be either's it passed on 1,057,732 states.

## What we got wrong

- We hid the request with `Cluster._replace`, which raises, since Patroni gives that tuple a `len` of its own. The model and the real script both showed it.
- At first the third stood in only for servers on an earlier timeline. The model then found an old primary that had followed the successor's timeline a little way, taken over, and crashed. The list made it look promoted, so it wouldn't fetch from the third. Now the third stands in whenever it is ahead of all that answer.
- With one commit the model missed operator-8, since a promotion writes a record too. It takes two.

## What is left

- A synchronous standby that has restarted since the primary's reads began to hang can't catch up, so it doesn't take over early. Both copies stay, and it leads once that machine is switched off.
- `/readyz` stays 200 while all three disks are full. `status` and `ShardtideFailoverAtRisk` name them.
- `status` doesn't say which server leads, or what each waits for.
