# Catching up: a ledger reads only what it lacks

**The problem.** A ledger that lacked one commit could only be [rebuilt](ledger-rebuild.md) by stopping every process and scanning every disk: days at 40 PB ([B5](bugs/B5.md)).
So each way in which a failover can lose a second of commits was an outage of days, and three were open: [short-wal](bugs/short-wal.md), [warden-1](bugs/warden-1.md) and [one-address](bugs/one-address.md).

## The rows say where a blob is

The [record of edits](record-of-edits.md) had names and holds, but no stripes. From version 13 each `add_blob` and `replace_stripes` records `Saved`, and each switch's row has the fleet.

| to find the blobs that a backup lacks | |
| --- | --- |
| scan the extents that were open at the backup, or leased since | A multipart upload completes a blob from extents that closed long before. And slivers can't say which of two copies stands: the newest may be a duplicate that was dropped |
| put the stripes' roots in the row | The record grows 4 to 10 times, and each change hands it on: by arithmetic the bound at 40 PB goes from 0.3 days to 1.2 or more |
| **runs of stripe numbers, and a digest of the roots** | Under 100 bytes for a master. One node gives the roots, and the digest checks them |

So a catch-up scans nothing. It shares the scan's code for collecting rows, judging two copies' edits, replaying and finishing. What it adds is in [recovery/catch_up](../crates/recovery/src/catch_up/mod.rs).

A node has 30 days of rows, in no order. The last page of each frame names the newest row so far, so a node skips to those that the ledger lacks.

## The fence

With nodes running, the old primary may still confirm edits while the rows are being read. So the catch-up first has the nodes sync a *term*: a commit number far above all others, which is also a mark that every other copy lacks. It goes on only if those nodes meet every write's quorum on the first volume, in each committee that still counts. Then it reads the rows again.

A node takes a term only in place of the one that it showed. A copy catches up unasked only if no node has a term that it doesn't know. So of two promoted copies at most one goes on by itself.

A fenced node leaves the cluster and joins again, in the same process, and the new term begins with a change to the same holders. So every rule that held after a scan's restart holds here.

## Who may do it unasked

Only a server on a later timeline than the ledger last noted, with its tables in the same files, and for at most two minutes after it has served. A restored dump has other files. A physical backup and a machine that has woken are on the old timeline. An operator who restores a backup may have a better one, so those wait for the command.

## Nodes must not act on rows that none of them has

A purge is no client's edit, so no gateway stores its row. If nodes deleted by it and the ledger then lost it, the blob would be back without slivers, and a new upload of it would be dropped as a duplicate. The first volume's holders fetch every row within minutes, so only a node that deletes sooner has to ask: it [stores the unsaved rows](../crates/node/src/unsaved_rows.rs) first. A disk that takes no more deletes anyway.

## The end of a change has a row

A test that unplugged a retired node, froze another and restored a backup failed now and then: "too few of the first volume's nodes answer". The switch's row has the old committee as witnesses, so all but f of them must be fenced,
until the change is known to have finished. Only the memos said so, a heartbeat after `status` had called the leaver retired.

| option | |
| --- | --- |
| fence only all but 2f of the old committee | It gives up the allowance for lost disks, and fails when a change replaces more |
| release only once the memos have the end | A new field in each heartbeat, and a state between finishing and releasing |
| record the fleet again at the end | 370 KB, which the next upload would carry to the mark replicas |
| **record the epoch, and the slices that were not released** | A few bytes. Any later edit stores it, and so does [`status`](../crates/client/src/status.rs) before it calls a node retired |

`status` waits 2 s at most for that, once in a change. The coordinator's log line and its metrics don't wait.
`a_node_that_status_has_called_retired_is_not_needed_to_catch_up` takes the end out of the memos.

## The model

    cargo test -p protocol --test model fence -- --nocapture

It has six shards with f = 1, the fewest of which two sets of 2f + 1 need not meet, and a switch that replaces three holders. Quorums are the real `Fleet`'s. In one search the other copy confirms an edit while nodes restart, lose a disk or seem dead. In the other both copies try to catch up. Neither finds a violation, in 28 searches of up to 2 million states and one of 123,809. Each of these lapses gives one:

| lapse | what happens |
| --- | --- |
| the fence is on as many shards as a write | a confirmed edit is lost |
| it is only on the new committee | likewise |
| it ignores a switch that a node knows of | likewise |
| rows are fetched before the fence | likewise |
| a node doesn't sync the term | likewise |
| a copy catches up whenever it lacks a mark | the copies take turns |
| a node takes any higher term | likewise |
| a copy takes every term below its own try for its own | likewise |

In the simulator, `--case lossy-failovers` promotes a copy that lacks up to 10 s, among the other faults, and kills coordinators as they catch up.

Of its first 150 seeds two failed. In 110 a node had joined in the lost commits, at another's old address, and had released slices. The catch-up took it for one that a scan had left out, and now goes by its mark:
`a_newcomer_with_only_released_slices_was_not_left_out_by_a_scan`. In 143 the whole fleet had been replaced and unplugged within the lost 5 s, so the ledger knew no address that answered. That takes the command with `--nodes`,
and the simulator now promotes a fresher standby instead. Nodes could give their addresses with a refused heartbeat.

## Measured

A debug build of the packaged fleet on PostgreSQL, on one machine at a load of about 100. Each is one run.

| nodes | blobs | the backup lacks | catching up | a scan from nothing |
| --- | --- | --- | --- | --- |
| 40 | 500 | 1 blob | 3.4 s | 4.9 s |
| 40 | 5,000 | 1 blob | 2.9 s | 43.6 s |
| 10 | 10,100 | 10,000 blobs | 19.2 s | |

On 100 nodes at a load of 300, catching up with one blob took 1.9 s with 500 blobs and 1.3 s with 5,000, where a scan took 8 s and 59.

The last row is 520 blobs a second. At 40 PB a day has 576,000 blobs, so a backup of a day takes about 20 minutes. But those blobs had one stripe each, and a master has 38. The rows are read twice, from each of the first volume's 1,000 holders: about 0.3 TB each time, which is 4 minutes at 10 Gbit/s.

## What it has not made needless

Nothing could be deleted yet. Patroni's rule 6, which keeps a server that lacks recorded WAL from leading, is all that a cluster of version 12 has. It also spares a later one a catch-up, which fails its uploads in progress, and the early failover goes by the same record.
`take_back.rs` serves a cluster of version 12, and one that has yet to take its first snapshot.

## What is left

- A switch whose row no node has is [ignored](bugs/lost-switch.md). That takes a scan only if the old holders couldn't store the row, or the switch made a volume.
- A primary that restarts with an old disk is on its old timeline, and waits for the command. So do two promoted copies that split the fence.
- Recovery to a point in time looks like a failover.
- Uploads in progress fail, and the change that follows has the first volume's holders fetch the record again.
- A copy that has made an edit which must give way to another's takes a scan, since that begins at a [snapshot](catalog-snapshots.md).
- Snapshots that the ledger lacks are forgotten, and the next begins at once. Their stripes are spared meanwhile.
- A catch-up doesn't notice that a blob's slivers are gone. `fsck` does.

## Rebuilding in release 0.3

- The nodes' record of edits says where each blob was saved, and has the fleet of each change. So a catch-up reads only the rows that the ledger lacks. It gives up nothing, and needs all but f shards of the first volume.
- It first *fences* every other copy of the ledger, which can then confirm nothing. It refuses while the nodes follow a ledger that works, so trying a backup deposes nothing.
- After a catch-up by itself, `shardtide events` has `ledger rebuild, after a failover`, and `shardtide_ledger_catch_ups` rises. These wait for the command: a restored backup; a primary that has restarted with an old disk; a copy that another has fenced, even if it is promoted later; and a server that the nodes have followed for two minutes since its promotion.
- PostgreSQL's recovery to a point in time ends in a promotion, so at the coordinators' address it catches up too.
- A scan is needed with no backup, or one that is over 30 days old, from before `upgrade --finish` or from before the last scan.
- A scan is needed if over f shards of the first volume are missing, or `--nodes` names one that an earlier scan left out.
- A scan is needed if two copies of the ledger have each made a change of the fleet or saved one blob, or this one has made an edit that gives way, or the old holders couldn't store the row of the last change.
- `--scan` asks for one. Only a scan checks that every blob is still on the nodes.
- A [rebuild](../docs/ledger.md#rebuilding) begins at the newest snapshot that it can read if it has no backup, if the backup is too old for the edits, or if the backup is of a [stale copy](../docs/ledger.md#after-two-copies-of-the-ledger-have-run). It then replaces that database's catalog, even if it refuses later for another reason.
- Giving up destroys nothing at once. There is one exception. If a ledger that had gone back gave two stripes one number, and the readable one can't be copied, `--abandon-volumes` deletes the other at once.
- `--abandon-volumes` is also the answer if over f shards are missing though all the nodes are listed, and `--abandon-blobs` if the blob was deleted in lost edits.
- A request for the certificate of a blob on under n − f shards gets 503 until it has healed.
- Deleted blobs stay deleted. One whose grace ended in the ledger's last seconds, or before `upgrade --finish`, is back for one more grace, which is [an open bug](bugs/lost-purge.md).
- Two copies of the ledger may run at once. Only one of them confirms edits, and the nodes keep proof of which. An edit of the other is skipped, and named, if it would undo a confirmed one of the same key, bucket, hold, token or setting. Its other edits take effect, as any that got 503 may. So do its revocations, and whatever makes a lock stronger.
- Prefer a backup of the copy that served, or one from before they parted, since the other may have dropped a delete marker or a bucket's settings. If it has, the rebuild scans, and puts the catalog's snapshot in its place. Before `upgrade --finish` there is none.
- If both have confirmed edits of one thing, which takes more than f failed shards, the later by their clocks stands, and the rebuild names it. Edits that release 0.2.0 made go by the clocks too, unless a snapshot has been taken since.
- [Another page](ledger-rebuild.md#rare-cases-in-release-02) has rarer cases of the scan.

The catalog's snapshot has no events or unfinished uploads.

| | |
| --- | --- |
| when | Once a day by the ledger's clock, and after each rebuild. A new cluster takes its first after a day, and an older one after `upgrade --finish`. |
| what is kept | The two newest that have been read back, and every edit since the older began. Edits are kept for 30 days in any case. |
| space | About 370 bytes an object and its metadata, so 15 GB for 40 million, before coding. The nodes have six or so, since a replaced one waits for `delete-after`. It is taken on a fleet that refuses uploads too. |
| its age | `status` shows it. At three days `status` warns, and `ShardtideSnapshotOld` fires, by `shardtide_snapshot_age_seconds`. The gateways' logs say why. |
