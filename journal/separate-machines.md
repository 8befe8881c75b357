# 0.2 on separate machines

**No confirmed upload was lost in a power cut. On 500 machines a change kept every bar at 400 uploads a minute, and missed three at 4,000. 1,000 machines could not be had.**

Before these runs, nothing since [0.1](real-machines.md) had run on more than one machine. [On one of 32 cores](change-figures.md), a change on 2,000 nodes multiplies uploads' p99 by 1.8, where the bar is 1.3.
There the nodes, the gateways and repair all share the cores, and a replaced machine of 80 nodes gave a slowest upload of 20 s.

## What one machine can't say

| | question | why not on one | the smallest cluster that can |
| --- | --- | --- | --- |
| a | Does the new commit path, with [one sync](one-sync.md) and [fewer marks](mark-replicas.md), keep every confirmed upload through a power cut of some machines, and of all? | A killed process leaves its unsynced writes in the page cache. The store's tests and the simulator cut the power only in a model of a disk, and without PostgreSQL | Ten storage machines, so that one is f. Three of them hold the ledger too. One more has the gateway, and the load keeps its record on another |
| b | What are the ratio and the stalls when machines of 80 nodes have their own cores and a network, and one dies and is replaced? | The newcomer's work and editors' compete for one kernel's cores, locks and loopback | 25 machines of 80 nodes and a spare, with the ledger, gateways and load apart |
| c | Does the brief's test pass: 2,000 nodes on 1,000 small machines, with 8% replaced and 30 leavers cut off? And at 4,000 uploads a minute? | 2,000 nodes on 32 cores have no room to spare, and no peer is ever silent | That one, for a few minutes, and only once a and b have passed |

The bars are no violation, no failed upload, no stall over 5 s in a change, an upload p99 of at most 1.3 times the calm's, and the change's bound kept.

## Method

Release builds ran under `shardtide fleet up`, on the grid with n = 1,000 and f = 100. A machine was a failure domain, `dead-after` was 10 s, and gateways served HTTPS.
Three machines each had a coordinator, and PostgreSQL 15 under Patroni. [`scripts/fleet-trial`](../docs/drills.md) made the load and checked the record: blobs of 1 to 64 MB,
400 uploads and 800 reads a minute, and 3,000 clients. Latencies leave out the uploads that are slow, cut or repeated on purpose. Each figure is from one run, and every run is here.

The machines are VMs with 4 GB a core, and one disk for all their nodes. Their network is tunnels that use their own cores, with a round trip of about 2 ms.
Their processors differ by up to a factor of two, and their hosts withheld up to 63% of some ("stolen"). **So the calm's p99 is 6 to 13 times that of one machine, and the 90 ms that a change adds there would hardly show here.**
These runs show that a change causes no stall at 400 a minute. They don't show that the ratio would be under 1.3 on a fast network.

## a. Power cuts

At a2989d83, on 12 VMs: 40 nodes on ten, of which seven have one core. A cut kills every program and drops its unsynced writes, PostgreSQL's too.
A second load added 1,200 uploads a minute, of 1 KB to 1 MB, so that each cut met more commits. The first five cuts are one run of 200 s.

| power cut to | restarted after | slowest upload |
| --- | --- | --- |
| one machine, which is f | 8 s | 0.6 s, with no retry |
| three machines | 4 s | 7.8 s |
| all eleven but the load's, within a second | 3 s | 16.2 s |
| all, again | 3 s | 10.1 s |
| all, 6 s into a change | 3 s | 16.2 s |

Its 21,872 operations had no violation, with stalls of up to 60 s allowed. No upload failed after its retries, all 4,985 blobs were read back, and `fsck` was clean.

**That doesn't test the marks, since the ledger survived.** So we cut all again, under 3,000 small uploads a minute, erased all three copies of the ledger and their backups, and rebuilt it from the nodes.
It asked for `--abandon-fragments`, as documented, for 34 stripes. We cut the power once more as soon as it had ended. The old token still worked, and all 5,588 confirmed uploads were read back and hashed right. The last had been confirmed as the cut began.

**The test can fail.** A file of 1 MB that was written before a cut, and not synced, was empty or gone on all eleven. And with `fsync` made to do nothing on seven machines, a cut lost 82 of 113 confirmed uploads. They answered 503, and `status` said that blobs were lost.
The cut tears no block, and any sync there saves all creates and renames, so it can't find a folder that wasn't synced.

**The interrupted change gave up on four sound nodes,** which healed afterwards. The repair rate of 50 MB/s was far more than their single cores could do.
Those were full, with no wait for the disk, yet the nodes logged that the disk had not answered, and started their passes over. That message can send an operator to the wrong part. We didn't trace it.

## b. Machines of 80 nodes, and c. small machines

| | bar | b: dies, and is replaced | b: cut in mid-handoff | c: 400 a minute | c: 4,000 a minute |
| --- | --- | --- | --- | --- | --- |
| commit | | a2989d83 | a2989d83 | 5df6a9b0 | 5df6a9b0 |
| storage VMs + new ones | | 25 + 1, of 4 cores | the same | 440 + 36, of one core | 444 + 26 |
| gateways, of 6 cores | | 4 | 4 | 20 | 20 |
| of 2,000 nodes: leaving; destroyed | | 80; 80 | 80; 80 | 160; 30 | 130; 30 |
| destroyed, from the switch | | 22 s before | 6 s after | 10 to 14 s after | 10 to 14 s after |
| stored on a node; repair rate | | 30 MB; 426 KB/s | 43 MB; 1,240 KB/s | 29 MB; 414 KB/s | 69 MB; 1,063 KB/s |
| copied; rebuilt, MB | | 0; 2,201 | 247; 2,953 | 3,628; 688 | 7,419; 1,668 |
| wrong answers or losses, in operations | 0 | 0 in 5,422 | 0 in 4,045 | 0 in 5,684 | 0 in 70,671 |
| failed uploads; retries | 0 | 0 of 1,183; 0 | 0 of 867; 0 | 0 of 1,240; 0 | 0 of 15,573; 1,514 |
| longest stall | 5 s | 1.4 s | **13.6 s,** with 6 over | 3.6 s | **55.6 s,** with 342 over |
| the change, of its bound, s | | 91 of 185 | 73 of 105 | 120 of 186 | **349 of 195** |
| uploads' p50 / p99 in ms, calm (how many) | | 224 / 873 (500) | 225 / 699 (399) | 339 / 1,536 (496) | 507 / 3,610 (2,673) |
| in the change | | 233 / 916 (524) | 268 / 837 (417) | 360 / 1,423 (713) | 527 / 6,628 (12,900) |
| the ratio of the p99s | 1.3 | 1.05 | 1.20 | 0.93 | **1.84** |
| the slowest upload, s | | 1.2 | 1.9 | 2.5 | 23.7 |
| ranges' p99 in ms: calm; change | 1.5 times | 266; 254 | 142; 182 | 227; 250 | 1,624; 1,835 |
| bytes received; read, for each rebuilt | 11; for c, 6.5 | 5.04; 4.00 | 4.96; 4.00 | 5.93; 4.91 | 5.31; 4.56 |
| `fsck` | clean | clean | clean | clean | clean |

b had 35 VMs in all, and c had 500. The second run of each was on the fleet that the first left.

**The upload of 20 s didn't appear** with a machine of 80 that had its own four cores. In the first run that machine was 56% busy with 13,000 sockets, and two survivors went from 17% to 30%.

**b's six stalls were reads in the final reading back,** after the change had finished. All went through one gateway, from which 47 to 63% was stolen when they began. It lost 152 shards' nodes for 5 s, and said that it wasn't ready. The other three had no slow request.

**At 400 a minute c's change spent its last 26 s or more waiting for one machine's nodes,** with no bytes left to move. In mid-change that VM was 48% busy and 17% stolen, where the median was 10% busy.

The gateways' own VMs filled each fleet first. b took 1,400 uploads a minute, with p99s of 2.1 to 2.6 s. c took 2,000, with reads, from seconds after its start: the slowest upload took 0.9 to 2.0 s on 18 gateways, and **5.2 and 5.8 s** on the other two. None failed or was retried.

### What prevents 4,000 a minute

The fleet took the load, 909 MB/s up and 478 down, for over four minutes. Each gateway's VM sent its own gateway 180 uploads a minute, beside the usual 400 through all.
The newcomers were the 130 nodes that had just retired, so 6.5% were replaced, and not 8. The calm was only about 45 s. The table's bytes are those at 215 s, when the uploads were stopped.

Nothing in the middle was full. The median storage VM was 35% busy, gateways 26 to 35% with half a core for the tunnel, and the ledger's VMs 18 to 28%. **The misses are the slowest machines':**

- **Two gateways had 285 of the 342 stalls,** and one of them all the retries. 43% and 28% of them was stolen. The five from which 2% or less was stolen had p99s of 1.3 to 1.9 s in the change.
  A gateway's own load had no other to turn to, as it would behind a load balancer.
- **The change waited for a few one-core VMs,** each with five nodes. Of 9.3 GB, 0.3 were left at the bound. The three VMs that `status` named were 94 to 98% busy or stolen, and two of them were newcomers.
  Repair there all but stopped, at 1 to 2 MB/s in all. Our reading is that it yielded to editors. The change said that it was late, and finished 134 s after the uploads had stopped, while all was being read back.
  It looks like [the known issue of full processors](full-processors.md). **So a few full machines in 470 are enough to make a change late.**

## Not run

- **1,000 machines.** They were refused, and 500 was the most to be had. So c had four or five nodes to a core, where the brief's test has two.
- **The release itself.** After 5df6a9b0 came CUBIC on the cluster's connections, a long blob's parallel ranges, and limits on repair's work when all is slow.
- Real disks, a real power cut, and S3's names or deletions across one.

## Our mistakes

- The three clusters took 428 core-hours. About 160 of those were idle, in pauses between our steps. The steps should have been queued together, with the cluster's end.
- `scripts/fleet-trial` took the revived nodes for old ones, since they still stored something, and so "kept" its bar on new nodes' traffic with a figure of 0. It now goes by who was active. The other three runs gave 1.006 to 1.009, of 1.15.
