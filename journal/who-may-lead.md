# Which of the ledger's servers may lead

[roll-4](bugs/roll-4.md), [roll-1](bugs/roll-1.md) and [roll-2](bugs/roll-2.md) have one cause. Patroni takes the leader key for proof that a server has every commit. But etcd may revoke its lease early, or renew it after a power cut.

## The routes to the lead in Patroni 5.0.0

All are from its source. The checks are in [shardtide_ha.py](../deploy/patroni/shardtide_ha.py), a subclass that the package's launcher puts in place. `/sync` is etcd's record of the primary and its synchronous standby.

| route | what Patroni trusts | now |
| --- | --- | --- |
| `_update_leader` creates an absent key | its cache | the same transaction checks that `/sync` is unchanged, and it must name the server |
| a standby races for a free key | a cached `/sync` | the same. Unless it has run ever since it caught up, it compares positions first |
| a running primary races | a cached timeline | the same, and `/sync` must name it as the primary |
| it has taken the key, but `/sync` has changed since | the key | it gives the key up |
| it has the key, and PostgreSQL is down | the key | it gives the key up, and starts as a standby |
| it has the key, and runs as a standby | the key | it compares positions first |
| PostgreSQL recovers by itself | it sees nothing | `restart_after_crash` is off |
| the first start | nothing | unchanged: `founding.rs` chooses |
| `patronictl failover` | the operator | unchanged, as the way out when all refuse |

A server is rewound only to the primary that `/sync` names. A standby confirms no commit until it has joined the primary's timeline: see [lead-1](bugs/lead-1.md). `/sync` passes between standbys [in one write](bugs/sync-gap.md), and no server leads without the WAL that etcd [records as replicated](bugs/short-wal.md). A standby is [set to wait](bugs/lone-commit.md) for a standby of its own from its start. No two promotions take [the same timeline](bugs/warden-2.md).

Later rules let the others [end a lease early](early-failover.md), and lead after [a primary that confirmed nothing](unconfirmed-primary.md).

## Comparing positions

A sound primary is behind nobody, so the last primary never leads if any server is ahead. A sound standby may lack what was never confirmed, and then looks just like one that has lost WAL. So a standby that has been down first streams from whichever server is furthest ahead. Patroni's limit of 1 MB comes before that, since the third server needn't have every commit.

Each of the two waits for the other's answer: until 10 s after its own start, or 60 s while any Patroni is there whose PostgreSQL hasn't answered. The last primary then still needs the third's answer, unless its standby is known to be empty.

## What is left

- **Two faults together can still lose commits:** one of the two that `/sync` names has lost only the last second's WAL, or [its etcd has gone back too](bugs/warden-1.md), the other stays away, and the third server lacks those commits or doesn't answer. No server that runs has them then. This is [short-wal](bugs/short-wal.md).
- **A last primary that is behind the third server waits for its standby,** however long. `patronictl failover` is the way out.

## Options

| option | |
| --- | --- |
| a later etcd | not tried. It removes only one way for the key to be absent |
| deleting the key in `fleet up` before Patroni starts | not tried. It misses a crash of PostgreSQL alone, and Patroni's race ignores a last primary that is ahead |
| always preferring the synchronous standby | not tried. A power cut would then lose commits if the standby's disk is the old one |
| **a subclass, and a race by position** | chosen. It uses Patroni's private methods, so it is installed with the pinned version |

## Runs

All had namespaces for machines and disks in memory, on 32 cores at a load average of 50 to 250.

| script | showed its bug before | after |
| --- | --- | --- |
| roll-1, roll-2, roll-3, and roll-4 with revoked leases | 1 of 1 each | 0 of 2 each |
| roll-4 with a pause | 1 of 3 | 0 of 3 |
| [ledger-lost](bugs/ledger-lost.md) | 1 of 1 | 0 of 1 |

The scripts of failover-1 to 13 and of standby-2 pass. So do all 32 [faults of one machine](patroni.md#faults-of-one-machine), with no blob missing and no wrong read. These are the longest gaps between uploads, in seconds, for the primary and then the synchronous standby.

| | paused | cut off | killed | stopped |
| --- | --- | --- | --- | --- |
| PostgreSQL | 24, 6 | 27, 9 | 5, 2 | 3, 1 |
| Patroni | 4, 1 | 19, 0 | 1, 0 | 6, 0 |
| etcd | 20, 1 | 8, 0 | 1, 0 | 0, 0 |
| the machine | 28, 6 | 28, 6 | 25, 2 | 6, 1 |

With the fixes of sync-gap, short-wal and lone-commit, the same 32 faults passed again, at a load average of up to 250. So did the scripts of failover-1 to 5, 8 to 11 and 13, standby-2, roll-1 to 4, ledger-lost and lead-1, with a roll from 0.2.0.

| | paused | cut off | killed | stopped |
| --- | --- | --- | --- | --- |
| PostgreSQL | 27, 7 | 28, 6 | 6, 1 | 7, 1 |
| Patroni | 4, 1 | 18, 1 | 1, 1 | 6, 0 |
| etcd | 19, 1 | 17, 1 | 0, 0 | 0, 1 |
| the machine | 30, 6 | 26, 6 | 25, 3 | 7, 1 |

The cost of comparing positions is in the seconds that the ledger takes to return after a power cut. The two versions took turns, in `the-ledger-outlives-power-cuts-with-one-more-fault.py`.

| who stays off | before | after |
| --- | --- | --- |
| the synchronous standby | 7, 12, 8 | 27, 27, 28 |
| the primary | 27, 26, 28 | 31, 28, 29 |

## What failed

- **In the first version a standby ignored a third server that was ahead.** With its disk five uploads old, and the primary late after a power cut, all three ended with no object.
- **Patroni's recovery in single-user mode writes WAL,** which put roll-2's damaged server past both standbys. It now runs only once a rewind is known to be needed. The first version ran it whenever there was a successor. We guessed that this would leave a broken standby, but `pg_rewind` failed and the server was copied anew.

## The ledger's servers in release 0.3

- The package `shardtide-ledger` has Patroni 5.0.0, in `/usr/lib/shardtide`. It has [further rules](../deploy/patroni) of who may lead, so without it `fleet up` runs everything but PostgreSQL. From the source, `scripts/install-patroni /` installs the same.
- A server that has been down leads only after it has compared its WAL with the others', and with the position that the primary writes to etcd each second. So a crash of the primary's PostgreSQL is a failover too.
- [Overloaded machines take longer](early-failover.md#runs). Time counts against a primary only while a standby's own machine is prompt, so a load that all three share causes no failover. If a standby can't tell, the primary keeps its lease of 20 s. A server that has lost its role goes on as a standby, so **look at its disk.** The log has a line with `WARNING: repair` for each of these, and `shardtide_ledger_repairs_total` counts them.
- An operator must remove a disk that has gone back in time. The checks can miss a disk that has gone back with its etcd, if the primary is away.
- **Folders beside `DATA/patroni/postgres`** hold a server's old copy while it is rewound or copied anew, if no other standby has those commits and there is room. They are deleted afterwards.
- A backup has to fit. One needs the ledger's size free, and as much again or an eighth of the disk, whichever is less. Older backups are deleted early to make that room, but never the newest.
- A machine that begins a new copy of the ledger, as in a restore, keeps its earlier backups for 30 days besides. A ledger with no blob isn't backed up after another's.
- A restored backup gets today's password. `backup-every` is at most 7 days, since the nodes keep only 30 days of edits.
- A Patroni of your own, even 5.0.0, can still lose commits in five ways that the [packaged one](../docs/ledger.md#ledger-machines) can't. A paused primary can take the lead back if etcd revokes its successor's lease, as Debian 12's etcd may. A primary that restarts with an old or damaged disk keeps the lead. Until it is rewound, a deposed primary can acknowledge commits that it never got. Two primaries in a row can give their timelines the same number. And a new primary waits for no standby while a slow disk holds up its checkpointer. In each case the ledger then has to [catch up](../docs/ledger.md#catching-up).
- Debian 12's 3.0.2 lets a deposed primary take the lead back, which erases commits. Set `synchronous_mode: true` and `synchronous_mode_strict: true`. Leave `maximum_lag_on_failover` at 1 MB, since it keeps a standby with an old disk from taking over. It also stops a failover in a burst of WAL, except under `fleet up`, to a standby that has run ever since it caught up. Before 5.0, stop the primary before its standbys, or only it can start the ledger again.
- Several settings make a ledger unsafe. Uploads get 503 while the primary has `fsync = off`, or an empty `synchronous_standby_names` with several servers in the URL. So they do while Patroni has that at `*` or `ANY 1 (*)`: before 5.0 it does so for a moment in each failover, and 3.0.2 from its own restart until the next switchover. Otherwise coordinators can't check the replication behind a single address.
- Only the authorities in `sslrootcert` can vouch for a server, though `sslmode=require` checks none if no password leaves the machine. Without that file, the machine's can, or those in `SSL_CERT_FILE` and `SSL_CERT_DIR`. A malformed one among these is passed over.

| fault | what the servers do by themselves | uploads wait for |
| --- | --- | --- |
| The primary is lost, frozen or cut off. | The synchronous standby takes over once both standbys have had no answer for 3 s. | about 7 s |
| The primary's commits hang, or each takes over 0.4 s. | The same, after 6 s, if the standbys' own disks are four times as quick. | about 9 s |
| The synchronous standby is lost, or its commits take over 0.4 s. | The other standby replaces it. | 5 to 10 s |
| A standby reaches the primary, but gets no further for 20 s. | It is copied anew. | nothing, unless it is the only one |
| A primary is lost before it has confirmed a commit. | Any server with all the earlier ones leads. | the lease of 20 s |

`fleet up` sizes PostgreSQL so:

| setting | | at most |
| --- | --- | --- |
| `shared_buffers` | an eighth of the memory, and at most a 64th of the disk | 16 GB |
| `max_wal_size` | a 32nd of the disk, with a checkpoint every 30 minutes. A server that has crashed replays this much | 32 GB |
| `wal_keep_size` | a 16th of the disk. A standby that misses more is copied anew | 64 GB |
