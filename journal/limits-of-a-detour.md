# What a detour may be, and how time away adds up

**The problem.** A [detour](outages.md) was planned with fewer limits than any other volume, and then counted in every figure as if it were one of them. An independent test found five bugs in that:
a loss ([flow-5](bugs/flow-5.md)), two outages ([flow-1](bugs/flow-1.md), [flow-3](bugs/flow-3.md)), a stall ([flow-4](bugs/flow-4.md)), and a rack that was never replaced ([flow-2](bugs/flow-2.md)).
All our own tests had ten equal racks with empty disks.

**The rule.** A detour meets the limits of the other volumes. What is judged for the whole fleet goes by the usual volumes, and only the margin counts detours. One function says whether a disk takes stripes.

## The limit for a domain

Only the last of these was built, and the others were judged on paper.

| option | why not |
| --- | --- |
| No limit, and a change that evens the detour out when the racks are back | That takes days in the archive, and the loss needs only the first minute. A rack that flaps would also restart the week's reading |
| 2f, unless another volume has more in some domain | One rack of 210 shards lifts the limit for all, and four others get 250 |
| 2f for all | A fleet with one rack of 300, which is already past saving there, would get fewer detours for nothing |
| **2f, or what that domain has of a usual volume** | |

### Who waits now

With the default code, equal racks, and over f shards away. Before, each of these had a detour within about 3 s.

| racks | away | the others would get | uploads |
| --- | --- | --- | --- |
| 5 | one | 250 | **wait** |
| 6 | one | 200 | go on |
| 6 | one, and a node of another | 200, if that rack has two nodes left | go on |
| 7 to 9 | one | 167 to 125 | go on |
| 10 | two | 125 | go on |

So a fleet waits if the domains that answer can't take n shards at 2f each, which means fewer than five of them. With uneven racks it also waits if some of those have only one node, which may have f.
It waits until the rack is back, or a change has replaced it. With 2f away that is three times `dead-after` and a tenth of the wait by cost: 30 s if the nodes store little, and 2 minutes at most.
That change does give four racks 250 shards each, of every volume, and `status` says so. It is undone when the rack returns.

## Room

Leaving detours out of the fill ends the outage. Keeping them off crowded nodes only saves a second detour, once those nodes are full. So if no detour does without crowded nodes, one with them opens all the same.
That also lets a gateway, which knows no fills, tell whether a detour exists.

## Whether a node is away

One function for both sides was the first idea. But a gateway can't wait for `dead-after`, and a coordinator must not believe a gateway that is itself cut off. So each keeps its own evidence of silence, and they share only what the node says of its disk.

A disk that hangs could have been made to refuse puts after a few seconds. Then a stall of all disks at once, which uploads now sit out, would fail them. As a reason to choose another volume it harms nothing, since with over 2f stuck there is no other.

## Time away

| option | why not |
| --- | --- |
| Date a new silence back by the earlier ones | A diagnosis's beginning also decides whether a node was only caught in a general outage |
| Give slices back only when the sum is down to zero | A rack that was away once, for long, would stay empty for 15 minutes after its return |
| Take the whole sum off the wait | It would undo the doubling for a rack that has just got its slices back |
| Take off up to one undoubled wait | Built first. A rack that is off for 20 s and up for 10 got its slices back once, and then kept them, since its wait was 60 s. The test of many cycles found that |
| **The last silence counts for up to one undoubled wait, and the earlier ones in full. Only those hold slices back** | |

The sum is capped at the longest wait, and is kept in the coordinators' evidence. An older coordinator drops it, and then waits as before.

## The test

A property test draws 4 to 12 racks of 3 to 6 nodes, with uneven capacities and fills, and up to seven outages of racks and nodes with four kinds of fault. A plain count says whether a lawful detour exists.
One must open just then, gateway and coordinator must agree, and afterwards no domain is thicker, the fleet is no fuller, and no failure looks more like a general outage.
With each fix taken out in turn it failed within 75 cases: no limit for a domain after 15, full disks not counted at once, the fill by every volume after 74, and outages by every volume after 1. With them all it passed 30,000.
