# Outages: writing around them, and moving nothing for a blip

**The problem.** One timer decided both when uploads resumed and when petabytes moved. An independent test of 8a78b3d5, on ten machines of ten nodes, found:

| fault | what followed |
| --- | --- |
| 11% or 20% of the nodes away | no upload for 31 s, until a whole change began at three times `dead-after` |
| one machine, with f shards, away for 30 s | it lost all its shards, and stayed empty until the weekly change. In the archive that moves 6.5 PB out, and later back |
| the same, and then another machine | the nine held 112 shards each, so one machine stopped uploads for 30 s |

A longer `dead-after` only made the stall longer. So the two decisions are now apart.

## Moving data: a wait by the cost

[`absence.rs`](../crates/protocol/src/fleet/absence.rs). A change for failed nodes waits three times `dead-after` as before, and then a hundredth of the time that a node's data takes at the repair rate, up to 15 minutes. A hundredth makes that 14 minutes for a day, and nothing in a small fleet. A scheduled change waits too, since it would replace them as well.

- **It goes by the margin, and not by who is away.** A stripe that was written while rack A was away has nothing to spare if B dies just as A returns. The margin counts A until it has healed. The wait shrinks in a line as the margin falls from 0 to −f, but only to a tenth. At first it went to nothing, and two racks that rebooted together would then have restarted the weekly change, to gain 90 s on a repair of days.
- **Slices come back.** A switch notes on each failed node which slices it took. When nodes with over f/2 of those are well again, a change gives the planner those slices as previous holders' copies, which it prefers already. That works after their release too, since a node keeps what is released for three days. It supersedes only a change that is still replacing them.
- **Flapping.** My first idea was to delay each further return. That leaves a sound rack empty for longer and longer. Instead each return doubles that node's next wait, so a rack that flaps soon just keeps what it has. One that comes and goes every two minutes makes six changes, and then none.

In the simulator, with 30 nodes in ten racks (`scripts/simulate 1 --outage NAME`), by this change alone:

| | before | now |
| --- | --- | --- |
| `blip`: away for 5 minutes, and a node's data takes a day | a change takes the rack's slices for good | no change. It fetches no more than it missed |
| `back-in-a-change`, `back-after-a-change`: away for longer than the wait | the same | a second change within 15 s of its return. It fetches no more than it missed |

## Uploads: a detour

[`detour.rs`](../crates/protocol/src/fleet/detour.rs). A gateway sends new extents only to volumes that have n − f shards by its own links. If there is none it calls `OpenDetour`. The coordinator probes the suspects, and counts a node as away only if that fails and no coordinator has heard it for 2 s. So a gateway that is itself cut off opens nothing. It then deals one empty volume over the other nodes, in one transaction, within the epoch.

The floor is the two waits that tell silence from slowness: 1 s for the gateway, whose peers beat every 0.5 s, and 1 s for the probe. Confirming takes 1 s more until the nodes count as dead, as a round of marks waits that long for all but f.

### The two designs

The other was to switch at once, and put off the repair: [switch-at-once.patch](patches/switch-at-once.patch). On the same fleet, with an upload every half second:

| two racks are away | | before | a switch | a detour |
| --- | --- | --- | --- | --- |
| `fifth`: for 20 s | slowest upload, s | 30.7 | **2.2** | 3.3 |
| | changes | 1 | 6 | **0** |
| | fetched by the other racks, kB | 2,189 | 432 | **0** |
| | times that all was read back | 0.9 | 1.2 | **0.01** |
| `flapping`: ten times for 8 s | slowest upload, s | 30.7 | 3.2 | 3.3 |
| | changes; new volumes | 1; 0 | 58; 0 | **0; 1** |
| `in-a-change` | times that it is superseded | | 6 | **0** |
| | times that all was read back | | 2.0 | **1.1** |

Before, an outage lasted until an upload had succeeded. Both designs have somewhere to write after 2.05 s. The switch is a second quicker, since it replaces the mark replicas too.
The prototype is crude, and makes six changes where a finished one would make two. But two are too many. Rule 3 has each switch begin all reading back anew, so a rack that flaps daily would keep the archive's change from ever finishing. It also moves every volume's slices, voids every acknowledgement, and hands on the record of edits, all for nodes that will be back in a minute.

### What a volume within an epoch would have broken

Until now only a switch gave out slices, and much went by the epoch alone.

| | the rule now |
| --- | --- |
| A node takes slivers before it hears of their volume, and its assignments of the same epoch then said that they were released. With no delay it deleted them | Assignments count the volumes, and release none beyond |
| Any new slice had a node begin its reading back and healing anew, and so restarted a running change | A new volume doesn't. I had expected it to read everything twice, but slices that have been reported stay so: 1.19 times, and now 1.10 |
| A ledger that catches up took the fleet from the last switch's row | A detour has such a row. Without it the simulator's catch-up lost 26 blobs. It is on the mark replicas before any sliver is sent, since the lease's mark takes it along |
| Two copies of the ledger might each open a volume of one number | The change lists its detours' commits. If two lists differ, it takes a scan |
| A scan takes a volume for unused if no mark replica has counted it | Gateways send `Successors` again when the count grows |
| A gateway asked for a newer view only if it might have missed a switch | Or a volume |

The model check has a volume that opens before a change or in it: no violation in three searches of 0.5 to 0.7 million states. Without the first rule it loses a stripe in eight steps. `--case outages` draws detours among restores, failovers and the other faults.

## On the packaged fleet

The same faults as at the top, on a debug build at a load of 150 to 300, together with the upload's new path. Each is one run. No upload failed or got 503, and no sound node was left without shards.

| fault | longest stall, s: before; now | changes |
| --- | --- | --- |
| a machine and a node frozen for 70 s | 31; 1.6 | 2 |
| two machines cut off for 70 s | 31; 4.5 | 2 |
| one cut off for 40 s, and 20 s later another | 30; 2.1 | 4 |

A second round, on a lightly optimised cc34f8d3 at a load of about 340, **missed the aim of 5 s:** the stalls were 9.4, 8.9 and 74 s. No upload failed, and no node was left without shards.
The first two outages began with uploads of 4.4 and 2.8 s at most. The stalls came 30 s later, when the change for the failed nodes began to rebuild. In the third the ledger's own Patroni was starved too. We take it that the fleet lacked processors for that change.

A third round had an optimised build of later that day, with twelve such fleets alone on 32 cores. Three runs of each stalled uploads for 3.1, 3.2 and 4.7 s; 3.1, 3.4 and 4.2; and 1.4, 1.4 and 1.8. None had a 503 or left a node without shards.

That fleet stores so little that the wait is its least, 30 s. With two machines cut off for 20 s, four clients each sent 601 MB of 600, where they had sent 685 to 1,083 and one had failed. No change began.

## What is left

- **No volume ever closes.** So at most four open in an epoch, and a fleet gets no more than four times the volumes that it needs, and 16. In the archive that is about 100 outages beyond f, after which uploads wait for a change again. To close one, its stripes would have to be copied to new numbers.
- **A detour is thick until the next change.** Round two racks of ten, each of the others has 125 shards of it. It is written only while no other volume will do, but `maintenance` of a whole rack is refused, and `ShardtideDomainOverF` fires. With `auto-epoch` at `never` that would last, so none opens.
- With 2f shards away the wait is two minutes at most, and that change does supersede a running one.
- **A 404 still waits for `dead-after`,** while over f shards are silent. A denial must hear all but f shards of the living, so that it meets a mark even if f holders have lost their disks (rule 6). A detour's 2 s of silence only risk an empty volume. Here they would risk a false 404 from a ledger that has gone back, in just the moment after a power cut when nodes return one by one. So those requests get 503.
- Nodes that heartbeat, but that neither gateways nor coordinators can call, are gone round only after `dead-after`.

## The rules in release 0.3

- A fleet starts such a change by itself once failed nodes have held over half of f for a while: three times `dead-after`, plus a hundredth of the time that a node's data takes at the repair rate, up to 15 minutes. That second part shrinks to a tenth as the margin falls from 0 to −f. If they come back, another change returns their slices, and they fetch only what they missed. Each such return within an epoch's length doubles their next wait.
- A detour is a new volume on the nodes that answer. It has more shards in each rack, which can narrow the margin for `maintenance` until the next change evens it out.
- No detour opens with `auto-epoch` at `never`, with fewer than n/f nodes left, after four in one epoch, or once the fleet has four times the volumes that it needs, and 16 more.
- `maintenance` counts only on nodes that it hears from after it has come, which takes a few seconds.
- After 30 days of silence a retired node may be forgotten, and its data directory is then refused.
- A node whose disk is read-only still starts, serves reads and hands its shards over.
- A sick node gains no shards. A gateway, coordinator or standby counts as dead after twice `dead-after`.
- **If the change is late,** `status` names the nodes that it waits for, and any that their repair has found much slower than the rest. Repair does without those, within f, but each still has to read back what it holds.
- `read-leases always` needs nine nodes. A fleet on two to eight machines has no lease.
