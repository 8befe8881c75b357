# A ledger that is restored or lost

A ledger restored from a backup denies blobs, leases numbers twice, and tells nodes to drop slices that they have since been given.
A lost one leaves the slivers with nothing to say what they are.

## Noticing

Nodes note the ledger's tick on their disks, and a ledger that is shown a tick that it never had refuses everything (rule 6).
A new coordinator denies nothing and leases nothing until enough nodes have been heard.

**Our first rule, "a later tick than mine", was wrong.** A restored ledger goes on ticking: each join is a tick, and a fleet that
restarts makes thousands. It soon passes the ticks that would give it away. Now each coordinator that starts, or [finds the ledger replaced](#a-coordinator-that-is-left-running), skips a random
2^32 to 2^38 ticks and the ledger remembers the gap, so a tick from the lost history falls in a gap however late it is shown.
The two `however_busy_it_has_been_since` tests fail without that. A random ID for each start would do as well, but would have to
travel with every tick; a gap needs no new field in any call.

A node also notes the tick at each switch, and not only in its turn, which at 1,000 holders comes every 50 to 100 s. Otherwise it
could believe a ledger from before it had its slices.

## Rebuilding

Nodes don't know which of their stripes were certified. A certified stripe whose other holders are away looks just like a failed
upload. We tried to find a count that tells them apart, "a volume is complete when n − f of its slices have answered". It fails
mid-change, when a slice's new holder answers and its keeper, who has the old stripes, doesn't. So nothing is inferred:

- Every stripe that can be read stays live, whether or not a manifest claims it.
- One that can't be read stops the rebuild, until the operator says that all nodes are there. Keeping it live instead would leave
  every slice unready for ever; keeping its lease open wouldn't stop a release from deleting it.
- A node that wasn't counted can't join with its data. As a new node it would have no duties, and would drop everything. One that
  slept through the rebuild gets no orders either, since its number may be another's now.
- Nodes give their inventory only before they have joined, when they neither store nor delete. That also shows that no coordinator
  is at work. The price is a restart of the fleet.

Each node's folder notes the cluster's ID, the code, the epoch and the tick. A slice goes to the node with the fullest copy, the
other copies become keepers, and the planner then begins an ordinary change, so nothing is released before rule 4 allows. Ticks go
on from 2^44 above the highest seen, the epoch from 100 above, and leases from 1,024 blocks above.

Manifests name stripes by root, and roots repeat: in a run of zeros, or in two cuts of one film. Each place takes a stripe of its
own while there are enough. There can be too few, when an upload failed after its last stripe was stored, and nothing says which
blob is the certified one. Then they share the stripe, and no deletion drops it.

Who holds a blob is known only as of the backup, so each gets one more hold. All of this leaks rather than loses.
`docs/ledger.md` lists what isn't recovered.

An independent check found this too trusting, and these pages say what has changed: [which copy a blob gets](bugs/recovery-1.md), [a short list](bugs/recovery-2.md),
[roots](bugs/recovery-4.md), [hung disks](bugs/recovery-5.md), [certificates](bugs/recovery-7.md), [spare stripes](bugs/recovery-9.md) and [weak ones](bugs/check-7.md).
The times below are from before that.

## In pages

The first version held every stripe in memory, asked each node for all its sets in one message, and wrote one transaction. An archive of 40 PB has
1.8 billion stripes. The hard part is a join: manifests name stripes by root, and a blob's stripes lie in any volumes.

| option | why not, or what it costs |
| --- | --- |
| a volume at a time, in memory | a 64th of the stripes is still 28 million, and blobs span volumes |
| manifests name stripes by number | no join, but a stripe that is sent again gets a new number. The last stripe would have to wait for all the others, in every upload |
| index only each extent's first root | a 32nd of the rows, but a part that was sent twice can leave a blob without that stripe, and the blob would be denied |
| sort in files beside the command | fast, but its place would have to be saved in step with the ledger's, and only that machine could resume |
| **two scratch tables in the ledger's database** | a row and an index entry for each stripe, while it runs |

Each page is a transaction that also saves the place. The stages are: list the stripes and read the manifests; index the roots; clear the ledger; make
blobs, in the order of their IDs; keep the stripes that no blob took; forget the backup's blobs that weren't found.

- **The first two stages change nothing that a coordinator reads, and take no commit number.** Taking any could carry a restored ledger past the number that gives it away.
- **The third sets the mark that a detected restore sets,** and the last transaction clears it. So refusing a half-rebuilt ledger needed no new rule.
- **What was listed stays true while no node has joined a ledger,** since until then it neither stores nor deletes, and joining changes its high-water mark. So a run
  resumes if each of its nodes has the name and mark that the earlier runs saw. It may have fewer: at 1.4% a year, one of 4,000 disks fails each week.
- **A stripe is taken if it is live,** so no scratch row is rewritten, except to move one of several duplicates to the back of their queue.
- **Manifests are read with the page that lists them.** If they had a stage of their own, a stripe that rotted in between would stop every later run at the same place.

### Measured

`cargo bench -p recovery`, built with the test profile, on a machine whose other work kept its load at 40 to 80 on 32 cores. Four real nodes hold blobs of 40 stripes in 16
volumes, on disks in memory. Only the manifests' slivers are real; the others have one byte. The ledger starts empty, and the rebuild runs in a process of its own.

| ledger | stripes | peak memory | listing | indexing | making blobs | the rest | in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| SQLite | 1 million | 40 MiB | 18 s | 1 s | 20 s | 4 s | 43 s |
| | 3 million | 41 MiB | 42 s | 3 s | 70 s | 8 s | 123 s |
| | 10 million | 48 MiB | 139 s | 12 s | 327 s | 38 s | 517 s |
| PostgreSQL | 1 million | 35 MiB | 17 s | 1 s | 20 s | 1 s | 39 s |
| | 5 million | 40 MiB | 92 s | 3 s | 122 s | 5 s | 223 s |

Ten times the stripes took a fifth more memory, or under a byte for each stripe added. Most of that is the allocator's: with `MALLOC_ARENA_MAX=1` and a fixed
`MALLOC_MMAP_THRESHOLD_` it was 38.6 MiB at a million and 41.5 at ten. The benchmark uses glibc's allocator, and the program mimalloc.

**40 PB, by arithmetic: a day at best, and three to five if the database has to read its flash for every root.** At PostgreSQL's 45 µs a stripe, 1.8 billion stripes take 22 hours. Two things would add to that, and neither was measured. Listing asks 1,000 nodes
for each page and not four, and reads 45 million manifests from hard disks, 64 at a time: at 50 ms each, ten hours in place of the nine above. And making blobs looks up each root at random in
tables of about 300 GB, which won't be cached: at 100 µs a read from flash, one after another, that adds up to 50 hours for each read that misses. So give the database all the memory that can be had.

## The last second

[The independent check](independent-check.md) restored a backup that lacked one blob, certified just
before its coordinator was killed. No node had had a heartbeat since, so nobody noticed: the blob was
denied, and 3 s later the gateway closed its lease and the nodes deleted it. We had thought of nodes as
the only witnesses, and the gateway had known all along.

Our first fix had gateways attest to their newest tick (in 5064d92). The next check stopped the gateway as
well, and the blob was lost again. We wrote that down as an exception, which was no fix.

A commit that nobody outside the ledger has heard of can't be told from one that never happened. So either somebody
hears before the editor does, or every upload in doubt is taken for certified.

| option | why not, or what it costs |
| --- | --- |
| adopt whatever a dead gateway left with a manifest | the blob answers 404 until then, its hold or name is unknown, and every crash of a gateway leaves blobs that nobody asked for |
| tell the nodes while the ledger commits | a commit that then fails would look like a restore, and stop the cluster |
| a small panel of witnesses | a majority of it can fail within f, and would stop all uploads |
| all n − f that acknowledged | a second call and sync on 900 nodes |
| more than f shards witness, and a new coordinator hears all but f (f26baec) | it can't wait for the dead, or a fleet that had lost more than f would stop reading. So nodes that were started slowly counted as dead, and the blob was denied |
| **more than 2f shards witness, and a new coordinator hears all but 2f** | about 230 small syncs on 2,000 nodes, and 5 on 20 |

The gateway asks nodes that are idle, since the quorum has just shown which are quick, and uploads that end together share
a round. Afterwards it asks the ledger whether it still has the tick: a gateway that was frozen through a restore would
otherwise tell nodes that have moved on. Fetching a certificate does the same, as the uploader's gateway may have died halfway,
and so does repeating an S3 completion. For those the blob's row keeps the tick of its last hold or name, which a busy gateway
has long since passed. At first they took the ledger's newest, and each cost a round of syncs.

The count is exact for witnesses that are silent. One that comes back with an empty disk is heard and knows nothing, and
then the rest must be among those heard, or among the next second's heartbeats, which is well before anything is garbage.

Waiting to hear that many takes a new coordinator up to two seconds. At first it refused calls meanwhile, and the independent check
got 503s from a rolling restart. Now it holds them.

## Across a switch

The count is also exact only for one committee, and a backup from before a switch waits for the old one.

| option | why not, or what it costs |
| --- | --- |
| draw the witnesses from the seats that the last switch left alone | too few if it moved seven tenths, and it overlooks the switch before. If everything then stopped ahead of the old holders' next heartbeats, the backup was believed |
| ask both committees until the change finishes | twice the calls, for hours, in just the change that can least afford them |
| **ask both until more than 2f of the old shards have noted the switch's own tick** | twice the calls for a heartbeat or two, and only if too few are in both |

From then on that tick gives away every older backup. Heartbeats already carried each node's newest, so no call is new. The change
doesn't finish before then, or a leaver could be unplugged while uploads need it. An old committee with 2f shards or fewer left, dead or silent
for dead-after, is let go: it is far beyond f, and the change is how the operator gets uploads working again.

A copy or a restoration names no epoch, so a gateway whose view was a moment old could have had the wrong committee witness it.
The ledger's answer now gives the epoch with the tick.

We had overlooked the opposite case. A change with little to move finishes in the transaction that lets its old witnesses go, so they can be
`retired` and unplugged while a gateway's view still asks for them, and it refused the upload. Now a gateway that finds too few
fetches the view, and goes again if that names others.

`epoch advance` on a restored ledger, with more than 2f shards away, used to seat other witnesses. Now it waits for the old ones like any other call.
A fleet that has really lost that many must still be able to go on, and nothing in the ledger tells the two apart. So the operator
can say which it is, with `--trust-ledger`. `--supersede` wouldn't do for that, as it is given for ordinary reasons.

## A successor that returns first

Found by a reading of the code, and by no test. A node deletes nothing for a ledger older than one that it has seen. But a successor takes
writes before it has heard of the switch, and what stops it from sweeping them away was only in its memory. If it was no witness either, and came
back to a restored ledger ahead of them all, it believed its old duties and emptied itself. The test that we then wrote showed it:
without the cure, none of its 3.7 MB was left after 3 s.

| option | cost |
| --- | --- |
| sync the epoch to the identity file before the first acknowledgement in it | a second sync in the first upload after each switch, on every node at once |
| **orders say whether the coordinator has heard its witnesses, and a node sweeps only then** | a byte in each heartbeat; no sweeping for a second or so after a coordinator starts |

The second also covers whatever else such a ledger might have a node delete. We had gated every answer to editors on the witnesses, and
assumed that a node's own memory was gate enough for orders.

## A coordinator that is left running

A running coordinator noticed a restore by the ticks that it had seen itself. If another had committed since its last round, and the backup
was no older than that round, it had seen nothing that was lost. That is a fifth of a second, which is just what a lagging standby loses, or
as long as the coordinator is frozen. Having once heard its witnesses, it then did three kinds of harm, each now with a test that failed:

- It denied the blobs, closed their leases, and would seat another committee.
- Its orders were trusted, so a successor that had restarted emptied itself: none of 3.7 MB was left after 3 s.
- **It skipped no ticks**, since only a start did that. After twenty transactions the lost tick was one of its own, and no witness could give the
  ledger away any more. We had written that the harm ended with the next heartbeats, and it needn't have ended at all.

No row can show such a restore, since the ledger really was like that. Something else has to raise the doubt.

| option | why not, or what it costs |
| --- | --- |
| a gap in the rounds, a failed one, or a new connection | a slow ledger makes all three, and uploads would wait just then. And a quick `.restore` on SQLite makes none |
| the same, but only denials and deletions wait | an upload has its witnesses note a newer tick over the one that would have given the ledger away |
| hear the nodes before every denial and deletion | a heartbeat for each 404 and each S3 listing, always |
| **ask the database which instance it is, in the statement that takes the lock** | no trip, and no false alarm from slowness; it misses what the database itself doesn't know of |

On SQLite that is the schema's version, which a restore raises. On PostgreSQL it is when the server started, the database's oid, and the file of the
`head` table.
A coordinator that finds another instance does what a new one does: it skips ticks in that same transaction, and waits for witnesses.
Trust names its instance, and is checked inside each transaction, because the one that finds the change may be an editor's. That decision
is handed back unmade and tried again, so nothing is refused for it.

We first left the oid out, and a clone (`CREATE DATABASE … TEMPLATE`) that was renamed into place passed for the ledger: its files have the same
numbers. Asking for it takes the lock's statement from 0.09 to 0.13 ms (`pgbench`, a busy machine, no sync).
We also overlooked that the ledger's clock stands for up to 10 s on a server whose own is behind. No heartbeat then came after the
change, and everything was refused. Now the transaction that finds a new instance has the clock run on from that server's time.

`VACUUM FULL head` makes a new instance without an outage, and so shows the cost alone. With 20 nodes, 3 coordinators and a heartbeat of 1 s,
on a busy machine, an upload sent just after it took 0.29 to 1.38 s in 20 tries, with a median of 0.72 s, against 7 ms just before.
Each coordinator takes a census in every round for its first 4 s with an instance, or one that came later could wait a second heartbeat for it.
The three failover tests went on after 9.2, 10.0 and 11.8 s, which is within what they took before.

[The guarantees](../docs/guarantees.md#the-ledger) list what is left. The upload that is answered across a restore would take a transaction
for every `Attest`, which is two more trips in every upload.

## Rare cases in release 0.2

A backup that lacks nothing but the last second of parts, or of an operator's commands to the fleet, may pass for the ledger. So may one in an [open bug](bugs/A3.md), far beyond f. Until a node is heard, a token that the backup lacks may get 401 [for a command](../docs/guarantees.md#the-ledger). So rebuild after every restore.

One that goes back without a restore, as with a virtual machine's snapshot, is noticed in the same way. If only some tables go back, `status` may
warn that **the ledger has gone back**. Then stop the coordinators, since without them no node deletes anything, and rebuild. Nodes keep what the ledger condemns for `--delete-after`, three days by default.

A coordinator makes a cluster in any database that is empty, as one is whose disk has failed to mount. That cluster has no committee, and binds nobody. Requests get 503, nodes with data wait,
and `status` and the coordinator's log name one of them. **Don't advance the epoch.** Bring the ledger back, and all goes on, or if it is lost, [rebuild](../docs/ledger.md#rebuilding) it.

Once a node or gateway of another cluster has called, the first `epoch advance` is refused. `--new-cluster` overrules that, for when the other was only a trial. Then restart its gateways, and empty its nodes.

It shows its progress, and **if it is interrupted, run it again:** it goes on from where it was, also if you have to leave out a node that has died meanwhile. Then, and after a refusal, it counts
every stripe's shards again, and reads from the disks only what it had found fault with. If it lacked edits, it collects them again. It starts over if you add a node, or if one has joined a ledger or has finished salvaging since. Once it has begun to replace the ledger's contents, coordinators refuse the ledger until it has finished.

Keep the old ledger's coordinators stopped. If the nodes follow that ledger again after the scan, the rebuild fails, or the rebuilt ledger answers 503 and asks for another.

It replaces nothing, and says why, if:

- **a listed node doesn't answer,** or its disk hangs or fails reads. It names the node. Mend that, or leave it out.
- **it can't tell which nodes had retired.** That takes two directories of one name, or nodes that last ran 6b9345b and have copies of the same slices. Give `--retired` the names or addresses of those that had, or `none`. If in doubt, name a node: it is still read from.
  It also asks if it would have to guess that most nodes had, or so many that the others would be full. Then end the list with `none`, which says that no others had, and also ends the guess of a run that was interrupted. If all last ran 6b9345b, a few may still be named as leaving.
- **a stripe can't be read, though enough nodes list it.** Look at their disks. If it has rotted for good, `--abandon-volumes` with its volume makes it a fragment. At first the refusal named only one volume, and in the simulator five rotten stripes in three volumes took four scans. It now names them all.
- **more than f shards of a volume are on no listed node.** One that can't read what it has stored counts as missing. Nodes write down who has their slices, so it notices a list that is out of date, a handoff that lacks
  one end, and a listed node whose disk isn't mounted. A node that has missed a whole change counts as missing. Find those nodes. Only if they are gone for good, add `--abandon-volumes` with the volumes that it names: **that can lose certified blobs.**
  That is also the way on if you have made sure that every node is listed, with its disk mounted: the slivers of those that missed a change are still read.
- **the nodes' record of edits doesn't reach back to the backup,** or has a gap. It gives the times. Restore a newer backup, or add `--abandon-edits`: the edits of those times are then lost, and every
  older token is dropped, since it may have been revoked, and lifecycle rules are [disabled](../docs/versioning.md#after-a-rebuild). With no backup it goes on, and says what is missing, unless another secret would close the gap. It believes edits signed under the join secrets that the backup has, that
  the nodes agree on, or that are in `--secret-file`. Without over 2f shards of volume 0 the last edits may be missing with no gap to show it, so it then drops every token.
- **a blob that still has a hold or a name can't be put together.** It goes by the backup and the edits since, and names each. Find the missing nodes or disks. Only if they are gone for good, add `--abandon-blobs`. A healthy fleet needs that only after `--abandon-edits`: a blob that was deleted in the missing edits can't be told from a lost one. Delete its names afterwards, since they and their listings answer 503.
- **it finds *fragments*:** stripes with too few slivers to read. With at most f shards missing they are left from failed uploads or half-finished
  deletions, unless disks have lost data too. Add `--abandon-fragments`.

It names on standard error each node that it skips as empty, and each fragment and blob that it gives up, with its names and holds. Keep that output.
It also names the blobs that were deleted since the backup.

**Giving up destroys nothing at once.** Such a blob keeps its names and holds, answers 503, and is listed by `status` and `fsck`, until it is uploaded again or deleted. The nodes keep the fragments, and the stripes that no blob needs, for
`retention --abandon-after`, which the rebuild prints. If a missing disk turns up in that time, start over with it from step 1, with the same backup. Erase no retired node meanwhile.
If it gave up a blob, lacked over f shards or lacked edits, they keep all that is older than the rebuild for that long, since it may have missed something, and `status` offers no machine for unplugging.
If an empty mount point or a new disk has joined under that name meanwhile, start a node on each of the two directories, with that name and secret and an address of its own, and list both. Give `--retired` the address of the one that is not to stay. The rebuild copies what it needs from that one, which is then refused like a node that was left out. Keep it until `fsck` has passed.

Nodes that had retired are read from, but count for nothing and get no slice, so they can still be erased. If a stripe can't be repaired without them it says so, and they are `retiring` again. If all last ran 6b9345b, and you gave no `--retired`, erase none until `status` offers it anew.

If a ledger that had gone back gave two stripes one number, and both can be read, one is copied to a new number. If that fails it stops, unless `--abandon-volumes` gives that volume up. If one can't be read, a rebuild that may lack a blob keeps it as a fragment. If the other can't be copied it stops too, and with `--abandon-volumes` for that volume it deletes the unreadable one at once.

A stripe that it keeps and finds on fewer than n − f shards is repaired before the ledger is served, unless its volume was given up. It names any for which that fails.

A disk from before the rebuild may come back later. Its node then compares every root on it with the ledger, and counts against f meanwhile. If it is newer than the copy that was scanned, the ledger answers 503, and asks for another rebuild. If the scanned copy's identity had rotted, and the rebuild lacked nothing, that takes one newer than every scanned disk.

A node that was left out is refused when it tries to join, and keeps its data. So is one that comes back with another data directory than was scanned. Empty its data directory, or start over with it from step 1. If it is gone for good, `shardtide retire` it, which ends its secret.
Restore the backup again too, or edits that only that node has are not looked for.

| | after recovery |
| --- | --- |
| blobs, by content ID; the cluster's ID, n and f | recovered from the nodes |
| the committee | recovered from the nodes; a new change begins, and the epoch jumps by about 100 |
| tokens, S3 buckets and names, holds, retention | as in the backup, with every acknowledged edit since. Without a backup, only what the last 30 days' edits made |
| who is retiring | as in the backup, with the nodes that have been retired since. One that seems to have no shard, and has the join secret or one that is older than the last 256 to have ended, is to leave, and is named, if it last ran an earlier version, if edits are missing, or if the backup has gone on without its directory. Repeat a `retire --undo` of a node that the backup has as retiring, and after giving anything up the `retire` of one that was left out |
| [settings](../docs/operating.md#settings) | as in the backup, with every change since, and it prints them. The nodes have them even with no backup. If they don't, it says so, and takes its own flags or their defaults |
| uploads in progress, multipart ones too | **lost**; their stripes expire after `retention --abandon-after`, as do those of a blob that was given up |
| blobs that were deleted within about `--delete-after`, or stored but never certified | **come back,** unless the backup has them as deleted. Even that may not hold if two copies of the ledger ran at once. With no backup, or a gap in the edits, so do older ones that a listed disk still has, and always those that d0dc5ecb or an earlier version has deleted |
| deleting | every blob has an extra hold, `(rebuilt)`, so only an admin can delete it, with `shardtide rm --all` |
| when blobs were certified and checked | certified as in the backup, or else at the recovery; unchecked until the next scrub or `fsck` |
| certificates | old ones still verify, also if the secret has been changed. New ones count the shards found. A blob that is on fewer than n − f gets 503 for its certificate until it has healed |
| stripes with the same content | the nodes read every copy, and no blob gets a weaker one than the best. Each gets one of its own, which is copied if need be. If that fails it says so and they share one, which stays when they are deleted, or until another rebuild |

Its memory doesn't depend on the archive's size, but has about 80 bytes for each edit since the backup. It has been [measured](#in-pages) up to ten million stripes, on four nodes, and never at the archive's size.
**There the whole fleet would be stopped for [one to five days](bugs/B5.md), by arithmetic.** It would [also](record-of-edits.md#cost) receive 0.3 TB of edits for each day of the backup's age.
