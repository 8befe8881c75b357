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

## What 8a78b3d5 fixed

The changelog has a summary. This is the whole list, as it was written for that commit.

- **Failover** keeps every confirmed commit. Debian 12's Patroni could erase some, so `shardtide-ledger` brings its own. A primary that was deposed or has lost WAL no longer leads or acknowledges commits, and one whose port is cut off is replaced. A standby takes over even while the synchronous one changes, and no two promotions share a timeline. The ledger comes back unattended after more kinds of fault, and a switchover fails no read. SQLite keeps its commits after a failed sync.
- **A late, repeated or refused request** no longer undoes later uploads, tags, locks or bucket settings. `put` takes effect once for each file, and one lost answer no longer stalls the editors' page. A paused machine can't pass for fresh by running many nodes.
- **`undelete`** restores what each key showed. Pruned versions displace nothing, a second run changes nothing, and a busy key stops no other. `--since` refuses a date whose versions have been forgotten, and misses no delete that waited for the ledger. The grace period stands still while over f shards are away, and a rebuild begins it anew.
- **Versions** and delete markers are listed in one order, so `mc undo` and rclone's `--s3-version-at` work. Default locks count calendar years.
- **`mirror`** keeps the last copy of a renamed file, passes on no deletion that was undone or was an earlier bucket's, lets no slow step undo a later one, and sends nothing again that the copy's rules have removed. `fsck`, `fixity` and `get -r` follow renamed files, and `get -r` replaces no file of another name.
- **`ledger rebuild`** lets no edit of a stale ledger undo a confirmed one, gives the same result however often it is run, takes the date from the nodes' machines, and makes no lost blob of unreadable garbage.
- **The pages** act once on a double click, download the bytes that they show, and say in words why something was refused. A held-up delete no longer removes a file that was "already there", and a resumed file keeps its own date. A file that changes during its upload is refused in Firefox too.
- **Forms** with an unreadable file name, or with two files, are refused, where they lost a file.
- **No one machine's clock** revives a token, lengthens a lock, or dates an object or an event. Machines [vote on the date](../docs/operating.md#a-wrong-clock), and `status` names one that is out. Lifecycle rules wait until a gateway has checked it.
- **Safe defaults:** an admin chooses how long an uploader may lock for compliance, a gateway takes no token in the clear from another machine, and only `sslrootcert` vouches for the ledger.
- **The events** have every dropped hold and removed version, and no drop that never was. A scoped token reads its known blobs while the ledger is down.
- **S3:** a key's date never goes back, a completion's `Location` is a URL, and a bucket takes as many rules as the manual says. Delete markers don't count among the versions that a rule keeps.
- **Overload:** some uploads in parts still finish on a full link. A slow transfer keeps no other token out. Tokens share a gateway's transfers, connections, memory and calls to the ledger. A gateway keeps to `--memory` from about 400 MB.
- **Changes** on the grid go round slow helpers, and keep their bound with a few large blobs or a low repair rate. They read a hard disk's log at that rate, and no longer take a wait for a processor for a hung disk. A large fleet takes uploads again by itself once the nodes that it lost beyond f are replaced.
- **Disks** that have rotted heal though they have little room, and a node starts on a read-only one. Rot that is found while writes fail is not forgotten in a restart. Batch deletes and `undelete` work on full disks.
- **Repeated uploads** restore a blob that has rotted unseen: the nodes read the old copy first. `put --to` keeps a restored object's ETag and checksum, and dates a large file by its beginning. A node that restarts after a failed sync claims nothing that a power cut could take.
- `upgrade` knows every gateway that is ready. A stalled log freezes no process. `status` names a dead etcd or Patroni. `maintenance` counts a node that has only just stopped. A small archive's plan is exact. A token gets none of a namesake's uploads.
