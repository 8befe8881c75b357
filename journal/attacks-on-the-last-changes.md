# Attacks on the last changes before 0.3.0

An independent test read four late changes, and tried each on running clusters: the [ledger's lock](bugs/peak-ledger.md), [shared extents](shared-extents.md) with [handing edits on](handing-edits-on.md), [the switch](the-switch.md), and [repair's kept answers](a-change-on-full-processors.md). **It found no lost data and no wrong answer.** The program was a release build of ace5d2fe. The machine had 32 cores and mostly a load of 250 to 700, so nothing here shows a speed or a bound.

## The load

Between 6 and 30 clients put, copied, deleted and read their own keys in two shared folders, through two gateways. They also completed, aborted and abandoned uploads in parts, and raced on two counters with `If-Match`. Four bodies in ten came from a pool of six, and the grace was 0 s, so one blob was often purged and saved again. Each read was checked against what its key could hold. After the faults every key was read and the bucket listed, and most runs ended with `fsck`. A key that was deleted behind the check's back was reported by both the read and the listing. The script was not kept.

## What was tried

All but two kinds of run had `--disk-kind hdd`: the first with 130 nodes, and those with 270.

| Aim | Cluster | Faults |
|---|---|---|
| A batch that fails | 10 nodes, 3 coordinators, PostgreSQL; twice | 26 in all: busy connections ended, PostgreSQL stopped at once, and coordinators, gateways and a node killed. Nine `fsck`s under load found no damage |
| Many edits of one blob in a batch | 5 nodes, PostgreSQL | 12 tokens held, read and dropped four blobs, and asked for unknown IDs. The ledger's lock was held 30 times for 1.2 s, and busy connections were ended just after 15 of those. A transaction had 4.4 decisions on average |
| A blob's neighbours | 10 nodes on PostgreSQL, and 7 on SQLite | Every node and gateway killed at once; a change with a crashed leaver and gateway; catching up across it; every node replaced and wiped; a scan with no backup |
| Handing edits on | 5 nodes, 3,100 keys, most with 2 KB of metadata | A catch-up, then three changes, of which two replaced every node and one lost a leaver. Then a scan with no backup. The last holders had taken 1,168 pages from other nodes |
| Emptied leases (D12) | 5 nodes | A node was down while 120 blobs of stopped gateways were deleted. Then every node restarted. It fell from 15.96 to 1.49 MB, like the others |
| A ledger that goes back across a switch | 130 nodes, PostgreSQL; twice | Three backups restored, two of them during the change. Three promotions of a stale copy, 0, 0.4 and 1.5 s after the switch, which caught up unattended |
| Version 12 | 7 nodes that began with 8a78b3d5 | A change and ledger faults in a mixed fleet. After `--finish`, every node replaced and a backup of version 12 restored, which asks for a scan. Then every node replaced again, and a scan with no backup |
| Kept answers | 270 nodes, f = 30; four times | 24 leavers, of which 14 crashed at the switch, while 8 stayers were wiped. In three runs `fsck` then found nothing; the fourth is below |

## The rolling trial

The test of `scripts/rolling-trial --from` ran between 8a78b3d5 and a debug build of d9f82ebd. It passed on SQLite, and **failed once on PostgreSQL**, at a load of about 350:

- A change took 20.0 s of its 16.8. The late node ran 8a78b3d5, and was rebuilding a crashed leaver's slices.
- A put took 6.1 s on a gateway of 8a78b3d5, was overtaken by deletions of its key, and got 503. Other puts took up to 6.5 s.

No answer was wrong, and no log had a message that a process couldn't read. With the same seed, at a load of 100 to 180, it passed. That points to the load, but doesn't prove it.

## False alarms

- **`fsck` found every blob degraded,** just after all 270 nodes were ready. Two sound nodes had died in the second when the script killed the leavers again, by pids that their threads had probably taken since. It didn't recur in two runs without that second kill.
- **Scans stopped for fragments,** three times, when every process had been killed amid deletions. The manual says so. In the two that went on with `--abandon-fragments`, no key was lost.

## Read, and found sound

- Rows that share a statement keep their order: none passes a statement that names its table, and the schema has no trigger or foreign key. Every write of `blobs.kept` and of `stripes` amends or forgets the reads that are now kept by key.
- A coordinator that is behind a node gives it no page of a live set, so a page can't end a set that lacks a lease.
- Kept answers only choose whom repair asks. A stripe is called lost, or a full disk excused, only after all have been asked again.

## Not shown

Whether a pass ever went by a kept answer in the runs with 270 nodes, since no metric counts that. Their changes took about 20 s three times and at most 32 s once, against a bound of 20 s, and one with 0d8fdf19 took 18 s. On that machine this says nothing of lateness. Versions, locks, scopes, the mirror, real hard disks and Patroni were not tried.

The script is [a patch](patches/attacks-on-the-last-changes.patch).
