# Where the time goes

## The question

On one machine of 32 cores a change takes every idle core, so every node is slow for the same reason. On [500 machines](separate-machines.md) the misses seemed to be those of a few
slow machines, but that came from looking at three of them afterwards. Before the upload's path and the change are redesigned: **when 2,000 nodes have the brief's 1,000 machines, are those busy,
is it a tail, or do they wait?** One machine can't say, since there no peer has a core of its own, is slower than the rest, or falls silent. The smallest cluster that can is the brief's own, for two changes.

**Answer. At 400 uploads a minute machines wait, for the repair rate, and a change hardly shows. At 4,000 the middle machine is still a third idle, and the trouble is two tails:** the ten new machines that had to
rebuild took two to three times as long as the thirty that copied, and gateways with idle cores refused uploads for over a minute.

## The table

8a78b3d5, one run of each. **1,000 machines were refused, so this is 500,** with four or five nodes to a core where the brief has two. Of 2,000 nodes 160 were replaced, and 32 of those were cut off between 5 and 17 s after the switch.
Times in a change are from the switch, to within 2 s.

| | 400 uploads a minute | 3,800 a minute |
| --- | --- | --- |
| **The change** | 86 s | **not finished at 210 s** |
| its bound | 184 s | 191 s |
| the limit at the repair rate that was set | 70 s | 70 s |
| the hardware's limit | 1.2 s | 3.2 s |
| **Healing,** on 40 new machines: half; 90%; the last | 70; 76; 84 s | 70; **over 210; over 210 s** |
| up to the 90%: computing; sending; on disk; stolen; waiting | 8; 14; 2; 10; 66% | 24; 33; 3; 11; 29% |
| waiting for | the repair rate, which they kept to for 91% of that time | the repair rate, on the 30 that ended by 74 s |
| why the last were last | slower machines: 51% and 45% of the last two was stolen | **more work.** The first eight in the list rebuilt 143 to 316 MB each, and were 2 to 26% idle. Ten took 148 s or more, and five hadn't finished |
| **Reading back,** on 396 machines: half; 90%; the last | 76; 78; 82 s | 76; 80; **over 210 s** |
| up to the 90%: computing; sending; on disk; stolen; waiting | 6; 10; 2; 8; 74% | 21; 28; 5; 11; 35% |
| waiting for | the repair rate, for 88% of that time | the same, for 84% |
| why the last were last | no reason: 4 s is two samples | **slower machines.** The last five were 0 to 3% idle, with 20 to 26% stolen. The last had read 83 MB of about 500 |
| **An upload,** calm: p50; p99 | 452; 1,519 ms | 979; 5,683 ms |
| in the change | 621; 1,815 ms | 1,570; **30,005 ms** |
| the ratio of the p99s | 1.19 | **5.3** |
| the limit, for the median blob of 7.9 MB; for the p99 of 61 MB | 62; 435 ms | the same |
| gateways in the change: computing; sending; stolen; waiting | 3; 7; 6; 84% | 16; 19; 16; 45%, and 5% for the load |
| the ledger's busiest machine: computing; sending; stolen; waiting | 20; 13; 24; 42% | 38; 22; 15; 24% |
| why the slowest were slowest | large blobs; not traced further | **waiting to be let in.** See below |

No answer was wrong, and every certified blob was read back. At 400 a minute no upload failed or was retried, and two whole reads took 5.1 and 5.5 s, one of them in the calm.

The second column's uploads are those of 16 gateways, each with a load of its own. **Three more are left out, and on those 491 uploads gave up.** In the calm 46 to 56% of their machines was stolen, so they had collapsed before the switch.
With them both p99s are the load's limit of 60 s. Two more uploads gave up among the 16. The usual 400 a minute, which went through all the gateways, had p99s of 11.4 and 14.2 s, and none gave up.

## The second run, by the second

| seconds from the switch | uploads' p50; p99, s | retries | those gateways sent, MB/s | they were idle; stolen, % | staying machines under 5% idle |
| --- | --- | --- | --- | --- | --- |
| −40 to −20 | 1.1; 6.0 | 0 | 1,405 | 44; 15 | 20 |
| −20 to 0 | 1.0; 4.7 | 0 | 1,275 | 47; 15 | 8 |
| 0 to 20 | 1.8; 6.8 | 10 | 1,209 | 46; 15 | 21 |
| 20 to 40 | 4.3; **43** | 7,029 | **1,003** | **50;** 16 | 16 |
| 40 to 60 | 6.5; **41** | 15,148 | 1,167 | 44; 15 | 23 |
| 60 to 80 | 6.4; **32** | 12,538 | 1,299 | 43; 14 | 17 |
| 80 to 100 | 1.4; 21 | 4,051 | 1,617 | 41; 13 | 38 |
| 100 to 120 | 0.9; 7.9 | 231 | 1,408 | 48; 11 | 18 |
| 120 to 140 | 1.0; 4.9 | 6 | 1,339 | 50; 11 | 22 |

The commonest refusal by far was "there are too many uploads for the network to the nodes". While they said so, the gateways sent a quarter less than before, were no busier, and had no more stolen. Later they sent 1,617 MB/s.
So **admission held the load below what the fleet could take, and the backlog of that half minute made the p99.** Our reading is that stripes took longer, and the controller took that for a queue of its own making.
Its limit was not sampled. Nor can this run say whether the change's work or the 32 silent nodes slowed the stripes, since both began within 17 s.

## What follows for the redesigns

1. **A stripe that waits for slow nodes must not shrink admission.** That is the largest part of the ratio here, and pacing repair alone may not cure it. Sample `admission_limit_bytes` next time, and cut the leavers a minute after the switch.
2. **Spread the rebuilding.** A crashed machine's slices went to one successor, so eight machines had most of it. Those had up to 6,000 connections where one that copied had 720, and rebuilt 1 to 2 MB/s where it copied 5.
3. **A full machine needs a guaranteed share, or less to do.** One or two in a hundred were full at any time, and the change waited for them for ever.
4. **A call costs a node 360 to 620 µs here,** and the network as much again and a half. At 3,800 a minute a storage machine served 500 calls a second, and synced 230 to 270 times. Fewer calls is the gain for the middle machine.
5. Disks never mattered, at 5% or less. These were flash.

## Method

As in [separate-machines](separate-machines.md#method): 396 staying, 40 leaving and 40 new machines of one core; 20 gateways of six; three ledger machines of four; and one for the load.
Each ran `scripts/sample-machine`, and `scripts/where-time-goes RUN SAMPLES` printed the phases. The second run was on the fleet that the first left. A node stored 37 MB, and then 97.

- **Computing** is our processes' time, with their system calls. **Sending** is all other busy time, which here is mostly the tunnels of the virtual network, and a little for the sampler. **On disk** is the kernel's iowait. **Stolen** is what the host withheld.
- **The hardware's limit for a change** is the fullest new machine's bytes, 134 and 366 MB, over the slowest link that we measured, 114 MB/s. The others gave 156, and 232 from a gateway. Disks wrote 370 MB/s or more.
  The repair rate is set so that the fullest node takes 70 s, which stands for the days of a real disk. So 70 s is the limit to compare with.
- **An upload's limit** is 1.63 times its size over a gateway's 232 MB/s, with two round trips of 2 ms and two syncs of 1 ms.

## Our mistakes

- We meant 4,000 a minute. One gateway's load never began, since `token create` was refused as "held up" on its busy machine.
- The second run's new nodes shared their machines with the first run's retired ones, which were idle. That halves the script's figure for their pace, so the table leaves it out.
- The final `fsck` of the second run was not waited for.
- The run took 268 core-hours, with a rehearsal on 20 machines. A quarter of that was starting the machines.

## Repeating it in release 0.3

- To see where a change's time goes, run `scripts/sample-machine 127.0.0.1:7520 … > HOST.jsonl` on each machine meanwhile, with its processes' metrics ports. Collect those files in one folder, and run `scripts/where-time-goes run-1 FOLDER`.
- `scripts/fleet-trial` needs no real fleet. With `127.0.0.x` for hosts, all of this runs on one machine, and needs no mounts or certificates.
