# The upgrade from 6b9345b, with its real data

**CI opens stored clusters.** [`tests/stored`](../crates/shardtide/tests/stored) has twelve, 2.3 MB in all, which the programs of 6b9345b, d0dc5ecb and b7cba580 wrote. Building those programs in CI
would have cost three minutes each. The first archives had no slice file on flash, where a node writes one only after 16,384 slivers, so a blob of 150 MB is saved and deleted there.
On hard disks that left 340 to 480 MB of garbage to unpack, so there the slice files are those that a handoff writes. All twelve also opened with the clock 800 days on.
At first the test passed with a damaged log, since the node quietly rebuilt what it had lost. Now three nodes must rebuild nothing, and that damage fails it.
The archives lack a rebuild that was left unfinished, nodes on the join secret, damaged files, and n = 1,000.

[`scripts/upgrade-trial OLD NEW`](../scripts/upgrade-trial) takes the two programs, and edits no file of the cluster but to restore a backup. It isn't in CI, which has no old program.

**With 6b9345b** it fills ten nodes: blobs from empty to 64 MB, buckets, names with metadata, overwrites, copies and deletions, multipart uploads that are finished and that aren't, holds, a deleted blob, and tokens that work and that are revoked.
It finishes a change, wipes the leavers, takes a backup, and stops in the middle of another change.

**With the new program** it starts the cluster, takes a backup, finishes the uploads and the change, and makes another. It rebuilds from the new backup, then from the old one, and makes a last change.
After each step it checks every byte, name, ETag, hold, token and certificate, and after each change it wipes the leavers and runs `fsck`.

| code | disks | ledger | the old program was | result |
| --- | --- | --- | --- | --- |
| Red Stuff | as detected | SQLite | stopped | passed |
| Red Stuff | hard disks | SQLite | stopped | passed |
| Red Stuff, 10 shards, small stripes | flash | SQLite, two coordinators | killed | passed |
| grid | hard disks | SQLite | killed | passed |
| grid | flash | PostgreSQL | stopped | the old dump couldn't be used ([upgrade-1](bugs/upgrade-1.md)); passed with the fix |

On 2af5bf9 and on 579af4f4 it passed again, under Red Stuff after a stop, and on the grid with hard disks after a kill.

The rebuild from the old backup is refused without `--abandon-edits`, as the changelog says. With it every blob is back, and every edit since the upgrade. The older tokens are dropped,
and so is what 6b9345b did to names and holds after that backup, of which it kept no record.

A local cluster gives its nodes their own secrets when it starts, so this doesn't try nodes that keep the join secret. Nor does it try a rebuild that the old program had left unfinished, or more than 130 MB.
