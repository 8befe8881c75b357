# Which Patroni, and how it gets there

Debian 12's Patroni, 3.0.2, loses commits in three ways: [failover-1](bugs/failover-1.md), [2](bugs/failover-2.md) and [8](bugs/failover-8.md).

| version | |
| --- | --- |
| 3.0.3 | fails failover-8, by the test that found it |
| 4.0.6 | passes all three, by that test |
| 4.0.11, 4.1.6 | only read. With no standby they set `*`, and forget the last one, which is [failover-5](bugs/failover-5.md) |
| 5.0.0 | keeps the last standby on record, and never sets `*`. **It is packaged,** though it is a first release, with [checks of our own](who-may-lead.md). `fleet up` runs no other |

`shardtide-ledger` has it in `/usr/lib/shardtide`, pinned by its hash, and it runs on Debian's libraries. Debian's own stays installed: an earlier release runs that until its restart, and its `patronictl` lists and switches over with 5.0.0. A fleet of 0.2.0 was rolled to it under load, and had all its 217 blobs.

## Faults of one machine

`the-ledger-outlives-each-fault-of-one-machine.py`, on a busy machine. Each fault lasted 35 s. No blob was missing, and no read was wrong. These are the longest gaps between uploads, in seconds, for the primary and then the synchronous standby.

| | paused | cut off | killed | stopped |
| --- | --- | --- | --- | --- |
| PostgreSQL | 26, 6 | 41, 9 | 8, 1 | 8, 1 |
| Patroni | 4, 1 | 13, 1 | 1, 1 | 6, 0 |
| etcd | 12, 0 | 17, 1 | 1, 0 | 1, 1 |
| the machine | 25, 6 | 24, 6 | 26, 2 | 6, 0 |

A primary with only its PostgreSQL's port cut kept the lead in that run: [ledger-lost](bugs/ledger-lost.md). There is [a later run](who-may-lead.md#runs).

## How far behind a standby may be

Patroni promotes nobody who is over 1 MB short of the primary's last position in etcd. That can't tell an old disk from WAL that was never confirmed.

| option | |
| --- | --- |
| the limit alone | no failover in a burst of WAL: [failover-11](bugs/failover-11.md) |
| no limit | an old disk erases commits: [standby-2](bugs/standby-2.md) |
| a `pre_promote` script | only read. Patroni takes the lead and updates its record of who may be promoted before it runs the script, so a refusal might shut the old primary out too |
| **the limit, with one exception** | chosen, since if it fails the ledger only stays down |

The exception is in `machine/ledger/lag.rs`. When a standby's PostgreSQL starts, `fleet up` notes the primary's position. It does so again if it has missed over five of the primary's reports. Once the standby has reached that position, its disk isn't old. If there is then no leader, and it is the synchronous one, it lowers the position in etcd to its own.

## What failed

- **In the first run a standby stayed "starting"** after SIGTERM to all its processes. Its log wasn't kept, and a second try passed. The guess is a smart shutdown that never ended, so `fleet up` now ends one after 11 s. The standbys' figures are from the run after that, which doesn't show that the guess is right.
- **Refusing uploads at once while the setting is `*`** failed two tests of failover, since an older Patroni sets that for a moment each time. Now nothing is confirmed meanwhile, but gateways are told to refuse only after 15 s. Without Patroni `*` is allowed, since an operator can promote the standby that is furthest ahead.
- **`scripts/ha-ledger` on 5.0.0** failed its three tests, which need a failover within an upload's 15 s. Later versions allow no `ttl` under 20 s, so that script keeps Debian's.
- **By default 5.0.0 keeps an absent standby's slot,** so a test's WAL never went. `member_slots_ttl` is 0.
