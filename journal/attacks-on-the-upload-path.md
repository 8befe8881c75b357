# Attacks on the upload's path, detours and read leases

An independent test of about an hour, by a model that wrote none of the code, on 10 to 20 nodes with n = 20 and f = 4. The machine was crowded, the builds were of the dev profile, and most cases ran once.
The scripts are in [a patch](patches/attacks-on-the-upload-path.patch), which applies to b244f214. Each takes `SHARDTIDE`, and `PYTHONPATH=tests/regression/lib`.

## Found

Both give a certificate for a blob that can't be read. Both take over f failed shards, where a3d90465 answered 503. They were seen on b244f214, and **no fix was tried by this test.** Both have since been fixed: [weak-detour](bugs/weak-detour.md) and [waited-commit](bugs/waited-commit.md).

**An upload is confirmed before its dead nodes are counted.** The holders of 2f shards die just before its last bytes. The last stripe takes a detour, and the 201 comes within 3 s, with no stripe copied.
So the blob is on n − 2f shards. If f others had missed its first stripes, it is unreadable when it is confirmed: 8 slivers, of the 12 that it takes.

`check_stripes` asks for n − f only once the view's margin is negative, which takes `dead-after`. Until then the silent are taken to have everything. That was safe while the last stripe needed n − f of the same nodes.
It showed in five runs of five. If the last bytes come after `dead-after`, the stripes are copied. The first control waited only until `status` showed the margin, and failed too: the view's margin lags that.

**A commit that has waited certifies a lost blob.** The coordinator freezes just before an upload's last bytes. Half the disks are then emptied, and it thaws 20 s later. The answer is 201, and the blob is gone for good.

The nodes are asked once, before the commit, and that now waits for up to 30 minutes. The thawed ledger takes it before any node has joined again. It showed in three runs of three, one with 2f dead nodes in the place of the empty ones.
If the last bytes come after the outage, the answer is 503. A coordinator that was killed, and not frozen, gave the right answers in two runs.

## What held

| | on | |
| --- | --- | --- |
| `storm.py`: slow uploads, parts and overwrites on two gateways, while up to 2f shards, the coordinator and gateways are killed or frozen, nodes are replaced, and the ledger catches up | 2bc0852e to b244f214 | Seven runs, of 113 to 211 blobs. No wrong byte, false 404 or stale name, and every blob came back. One had PostgreSQL and Red Stuff, three had read leases, two had five detours each, and four ended in a scan |
| the same, in a roll from 8a78b3d5, back, forward and through `upgrade --finish` | 2bc0852e, b244f214 | The same |
| `cases.py waiting`: commits wait for 23 s, while another gateway deletes, overwrites, aborts, sends a part again, revokes or narrows the token, or sets a quota | 2bc0852e to b244f214 | None undid the later edit. One to a bucket that was deleted and made again lands in the new bucket |
| `voided`: stripes are acknowledged with no ledger, and f shards are then emptied | 2bc0852e | Saved, and readable with f more down. If a change also passes, with `delete-after` at 0, it gets 503 |
| `crowd`: 140 uploads wait for the ledger, for up to 75 s, on a gateway of 128 MB | de19da3c, f006ec54 | Known blobs were served at once, and every upload was saved |
| `forgotten`: everything stops just after the first uploads in a detour | b244f214 | A catch-up, a scan with a node missing, and a scan with no backup each recovered all |
| `leases.py`: a stale ledger serves reads under a lease, while a spare confirms an edit. Members are cut off, frozen or restarted, the others restart, or the spare switches | f006ec54 | Seven histories, with no stale answer. The stale copy last answered 2.1 s after they parted |
| `cut-members.py`: one gateway can't call four members, and another keeps the lease | f006ec54 | No refusal, but that gateway's uploads took 5 s at the median and up to 9 s, for 0.1 s. It stayed ready |

In the two storms with five detours, ten reads got 503 for too few slivers, and worked later. A detour's nodes have more shards each, which may be why. They were not traced.

`shardtide drill` passed with seeds 7, 8 and 9 on b244f214: 18,104 operations and 99 faults. Seed 10 was stopped for lack of time.

The check of the promises ran eight scenarios, with restores, failovers, two ledgers, scopes and the mirror, before detours were in use. Four passed. In the other four, the evidence that it printed was of rules that the product has since changed:
a promoted standby now catches up by itself, a completion may be refused for a later upload, and there is an event `earlier_put`.

## Not tried

The packaged failover, the mirror and locks with a detour, a clock that stands still, and groups of stripes at full size.
