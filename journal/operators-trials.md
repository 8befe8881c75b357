# Trials of the ledger's machines, of upgrades and of rebuilds

All are of 6417779f, with namespaces for machines, on 32 cores at a load average of up to 460. So the times are long, and each is one run. They found [roll-1](bugs/roll-1.md), [2](bugs/roll-2.md), [3](bugs/roll-3.md) and [4](bugs/roll-4.md).

## Faults of one machine

`the-ledger-outlives-each-fault-of-one-machine.py` ran all 32 faults, in two fleets. No blob was missing, and no read was wrong. These are the longest gaps between uploads, in seconds, for the primary and then the synchronous standby. A pause or a cut lasts 35 s.

| | paused | cut off | killed | stopped |
| --- | --- | --- | --- | --- |
| PostgreSQL | 27, 7 | 43, 10 | 66, 5 | 11, 3 |
| Patroni | 7, 2 | 21, 2 | 2, 3 | 6, 2 |
| etcd | 15, 2 | 12, 1 | 2, 1 | 3, 1 |
| the machine | 27, 6 | 28, 7 | 28, 3 | 8, 2 |

The 66 s came while the load average rose past 350, and wasn't looked into. [An earlier run](patroni.md#faults-of-one-machine) had 8 s.

**One pass proves little.** Another pause of the primary's machine erased confirmed commits: [roll-4](bugs/roll-4.md).

These also ended with every blob, and with no operator. Their script wasn't kept.

| fault | longest gap, in seconds |
| --- | --- |
| the primary's disk is full, refuses writes, or hangs | 12, 29, 29 |
| the primary, or the synchronous standby, returns with an empty disk | 25, 5 |
| all three lose power, and the primary's disk is empty | 45 |
| all three stop, and only two start. The standbys stop first, all together, or the primary first | 64, 46, 57 |

## The rolling upgrade

[The script](../tests/regression/upgrading/a-fleet-rolls-from-the-last-release-and-back.py) rolled three ledger machines, two gateways and 14 nodes from a807bacb, back, and forward again. Every step was in a change. It then finished the upgrade, killed one primary, paused the next, and rebuilt from a backup that a807bacb had taken.

Its editors made 1,494 steps on 146 keys, with versions, locks and `undelete`, and 300 answers were lost and retried. No answer was wrong, and no call failed after its retries. A mirror had every current value, and a follower every event once. The rebuild changed no version, tag, lock, bucket's event or plan of `undelete`, and `fsck` was clean.

`scripts/upgrade-trial` passed from 6b9345b. From b7cba580 it passed the upgrade and the first rebuild. It then expects a refusal that only 6b9345b's backups get, so its last checks didn't run.

The Debian packages were installed in an overlay, upgraded, downgraded, upgraded and purged, around a fleet of one machine that ran as the user `shardtide`. It kept its blobs. systemd was a stub, and `shardtide-ledger` stayed unconfigured, since `dpkg` doesn't fetch `python3-idna`. Running the packaged `patronictl` as root leaves `__pycache__` folders that a purge doesn't remove.

## Rebuilds

In 13 rebuilds on PostgreSQL, a node was killed, paused, restarted or wiped within the first 1.4 s, while another lacked the latest stripes. Each finished, at once or when run again, with every object right.

With 40 nodes and f = 1, so that five keep the marks, a stale copy of the ledger answered only 503. The rebuild kept all 16 masters over its drafts.
