# A large fleet's repair, with fewer dials

Thirty crashes among 2,000 nodes [cost 35,000 dials](change-at-scale.md#what-is-left), since each extent's sums have other terms. Reading back ran at the editors' priority, and the work came in bursts.
**Nodes' extra work in such a change fell from 104 CPU s to 68, and the part of it at the editors' priority from 30 to 5. Nothing here was timed on an idle machine.**

## Method

A script starts 2,000 nodes, 4 gateways and 3 coordinators on tmpfs, at 500 KB/s, and loads 300 blobs of 1 to 64 MB. Under a fifth of fleet-2000's traffic it replaces 160 nodes, and kills 30 of those after 2 s.
`perf record -a` gives the processor time by role and thread, and the kernel counts the dials. Builds are of the dev profile. Each figure is one run, with no final read-back or `fsck`,
on a machine with a load of 100 to 400. So trust the counts, and not the seconds.

## The least that it can cost

| | what is needed | CPU s |
| --- | --- | --- |
| sums | 21,000 calls to nodes that were asleep, at [about 60 µs](cost-of-a-call.md#the-floor) for both ends | 1.3 |
| their connections | one to each node, at about 1 ms | 2 |
| copies | 0.6 GB, in 4,500 calls and 2,500 dials | 4 |
| reading back | 8 GB, copied once and checked twice | 3 to 6 |

That is 10 to 13 s, so we are still at five times the floor.

## What it costs

| | before | adders, joined calls, reading back behind editors | and slower starts, no redials |
| --- | --- | --- | --- |
| dials, with those refused | 42,300 | 27,800 | 14,400 without those |
| calls for sums | 4,223 | 1,000 | 964 |
| CPU s: survivors' repair threads | 42.9 | 43.2, with reading back | 38.1 |
| their blocking threads, at the editors' priority | 30.1 | 5.1 | 4.6 |
| newcomers' repair threads; in their worst second | 23.0 | 18.2; 4.4 | 18.8; 2.1 |
| leavers' | 7.7 | 6.9 | 6.8 |
| sockets of the median survivor; the busiest | 62; 970 | 46; 1,085 | 46; 1,085 |
| the change, s | 16.1 | 16.1 | 21.0, at twice the load |

The changes within a column were not measured apart.

- **[Adders](../crates/node/src/heal/grid/adders.rs).** In a volume of 256 holders or more, a few nodes make all sums of under 128 KB, and keep their connections. An adder has no term of its own, so such a sum takes
  five transfers and not four. A lone loss and full extents go as before, and so do most of an archive's bytes. What an adder doesn't give in 5 s is asked of the usual survivor, as is all from half of the bound on.
  That matters on full processors, where a few threads get a small share.
- **A failed sum has its terms' holders asked what they have,** before everyone is. In one starved run the old rule took 190,000 dials, and left the median newcomer with 957 sockets. That run was not repeated.
- **A refused port is dialled again only when somebody asks,** and its refusal counts as an answer for [the pace](congestion.md).
- **Reading back yields to editors** until it is behind. It still takes about 25 s, of which 6 are page faults and 5 are copying.
- **Starts are spread.** A newcomer's volumes and a watcher's new probes begin over the whole stagger, and queries about moving shards over up to 2 s.
- **Idle connections.** A node with over 256 closes those that it dialled for repair after 20 s unused, and with over 6,000 after half a second. That bounds only the idle ones:
  an adder or a decoder needs one to each holder of its volumes.

## A whole machine

With `--rack-size 80`, a rack was killed, and 80 new nodes were started on four cores. Traffic was three tenths of fleet-2000's. No upload failed, and no node was given up on.

| | the change, s, of a bound of 40 | the slowest upload, s | dials |
| --- | --- | --- | --- |
| with adders | 23.5 | 0.42 | 58,200, with those refused |
| and slower starts, no redials | 19.7 | 0.67 | 8,900 without those |
| the same with all of fleet-2000's traffic, on full processors | 31.8, of 44 | **20** | 59,400 without those |

In the last, some upload ended in every second. Its dials suggest that holders passed their starved adders over, which costs most when there is least to spare.
The new nodes' repair took 18 CPU s in the first. Their link was not limited, and there [C5](bugs/C5.md) stays open.

## Not built

- **Resumption.** Nearly every dial is between two nodes that have never met.
- **Cheaper cryptography.** All of it was about a fifth of the survivors' repair, and the check of the pass a third of that. Most of a dial is wakings, so it now has two packets fewer, which was not measured.
- **Probes on repair's threads.** A full machine would starve them, and sound nodes would be called cut off. So their handshakes stay on the editors' threads.
- **Asking only previous holders about moving shards.** It would save about 4,000 dials, but the plan that spares leavers needs their successors' answers.
