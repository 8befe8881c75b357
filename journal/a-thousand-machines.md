# The brief's test on 1,000 machines

## The question

On [500 machines](redesigns-on-machines.md#b-a-change-on-500-machines) a change doubled uploads' p99 at 400 a minute, and at 4,000 uploads collapsed behind the ledger, and the new machines, with five nodes to a core, were late.
**With those causes worked on, and with the brief's two nodes or so to a machine, are the bars met?** They are no violation or failed upload, no stall over 5 s, a p99 of at most 1.3 times the calm's, and the bound.

One machine can't say. There the ledger is no round trip away, no peer is slower than the rest, and a killed node's port answers. The smallest cluster that can is the brief's own, for two changes.

## The answer

**1,000 machines were refused again, so this is 500, and the bars are missed.** Nothing was lost, and no answer was wrong.
The collapse behind the ledger has gone, and so have the late new machines. What is left is that **one starved machine is felt:** a ledger machine by every editor, a gateway by its own, and a storage machine by the bound.

ace5d2fe, one run of each, on the [same layout](redesigns-on-machines.md#b-a-change-on-500-machines) and by the same method. 160 of 2,000 nodes were replaced, and 30 of those were destroyed with their machines within 11 s of the switch.
In brackets is 38fdf67a, on other machines, with about twice as much on each node. So these changes were lighter. It took 237 core-hours.

| | 400 uploads a minute | 4,000 a minute |
| --- | --- | --- |
| stored on a node | 17 MB (38) | 86 MB (156) |
| the change, and its bound | 84 s of 184 (92) | **188 s of 184** (unfinished at 212) |
| healing on 32 new machines: half; 90%; the last | 73; 73; 75 s (73; 75; 87) | 87; 99; 105 s (none had finished) |
| reading back: half; 90%; the last | 77; 79; 81 s | 77; 79 s; **one machine never** |
| uploads in the calm: p50; p99 | 0.43; 1.8 s (0.43; 1.9) | 1.3; **67 s** (2.4; 73) |
| in the change | 0.54; **4.3 s** (0.69; 3.6) | 1.8; **61 s** (60; 93) |
| the ratio of the p99s | **2.41** (2.06) | none that means anything |
| the slowest upload | **5.1 s** | **96 s** |
| uploads that gave up | none of 882 | **475 of 16,196** (7,134 of 20,861) |
| stolen in the change: ledger machines; gateways; storage | 14% on average; 9%; 7% | 4, 50 and 1%; 1 to 58%; 9% |
| read back | all, and `fsck` was clean | all. We didn't wait for `fsck` |

The peak's latencies are of the twenty gateways' own loads. The usual load, which went through all of them, had p99s of 13 and 22 s, and none of it gave up.

## Why each bar was missed

**At 400 a minute, one wait of 4 s.** The twelve slowest requests all began 50 to 52 s after the switch, on eleven gateways, and certificates were among them. Just then the host withheld 69% of the machine that had the synchronous standby and a coordinator.
That coordinator reported 2.4 s under the ledger's lock in its next sample, where the other two reported 0.4. Without the uploads of those 7 s the p99 is 2.2 s, a ratio of 1.24. That is an explanation, and not a pass: a change lasts days, and machines do stall. It is [starved-ledger](bugs/starved-ledger.md).
The slowest upload of the switch's first 10 s took 2.7 s.

**At 4,000, eight gateways.** Each load was tied to one gateway, so it couldn't go elsewhere.

| gateways | stolen | idle | calm: p50; p99 | change | gave up |
| --- | --- | --- | --- | --- | --- |
| twelve that refused no upload | 1 to 16% | 53 to 74% | 0.95; 7.7 s | 1.1; 8.0 s | none |
| eight that did | 24 to 58%, and one 9% | 6 to 34%, and 57% | 8.8; 73 s | 13; 65 s | 475, of which 391 on the worst |

So on a gateway that has its processors a change hardly shows, though over a calm that is itself slow. The ledger made 400 to 470 decisions a second in 12 or 13 transactions, with 3.3 round trips to each.
The starved machine's coordinator held the lock for 43 to 51% of the time, and the others for 19 to 33% each. The starved gateways blamed the network to the nodes and the ledger by turns, and not their own processors.

**The bound, by one machine of 380.** It had five nodes on one core, of which 26% was stolen and 45% went on the virtual network, so it was 1% idle. Its nodes were at times taken for dead.
All others had finished at 121 s. The change ended by giving up on it, with 22 slices unready.

## What we would try next

- A coordinator that finds itself slow under the lock hands its decisions to another, which [was turned down](slow-commits.md) for slow disks. And a standby that is starved of processors gives up its role, as one with [a sick disk](sick-disks.md) does.
- Loads that go through all gateways, as editors' would behind a balancer, and a gateway that turns unready when it is starved.
- The ledger's machines had 4 cores, with a coordinator on each. [The manual](../docs/sizing.md) asks for 16, and 8 more for a coordinator.
