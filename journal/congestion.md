# Congestion

**The problem.** 167 rebuilders behind one machine's tunnel [rebuilt nothing](real-machines.md) in 210 s. Silence dropped their
connections, new ones cost more packets than the calls, and so there was more silence.

## Reproducing it

Three network namespaces: the fleet, a router, and one "machine" with all the new nodes, whose predecessors are killed. The router
passes so many packets a second each way (`tbf` with `mpu 1514`) and queues 200 to 1,000. Heartbeats share the link. There are 40
small blobs, so it is packets that count. Each figure is one run, on a busy machine (load 30 to 125); the link is the limit.

| nodes; rebuilders; packets a second | | until whole | rebuilt | dials | passes started over | most counted dead |
| --- | --- | --- | --- | --- | --- | --- |
| 100; 8; 300 | before | **not in 90 s** | 0.0 MB | 7,463 | 288 | 2 |
| | after | 68 s | 4.7 MB | 1,946 | 10 | 1 |
| 200; 16; 1,000 | before | **not in 90 s** | 0.0 MB | 30,918 | 977 | 7 |
| | after | 72 s | 7.8 MB | 7,540 | 6 | 1 |
| 700; 56; 8,000 | before | **not in 150 s** | 0.0 MB | 473,039 | 27,092 | 30 |
| | after | 141 s | 28.3 MB | 106,167 | 292 | 11 |

Dials include those that the killed nodes' ports refuse. After the fix the link is 90 to 99% full from start to end. With 60 nodes,
5 rebuilders and 300 packets the old code still got there, in 35 to 61 s. So the edge is where one handshake with every helper needs
the link for several times the 3 s of patience. `congestion.rs` keeps a small case as a test: it healed in 28 s, and before, not in 120.

## What changed

- **A pace** ([`congestion.rs`](../crates/wire/src/congestion.rs)). A background link that has been quiet waits for a turn before it dials or
  calls. If over a quarter of the peers first answer more than 1 s after their turn, the rate falls to three quarters of the rate at
  which answers came. Otherwise it grows. Busy links take no turns, since TCP governs those, and editors' links have no pace at all.
- **Patience** grows by three times the worst such lag, up to 30 s, and fades in 30 s. Apart from that, each silent dial gives the
  next 3 s more, up to 12. A server gives a handshake 10 s, where it used to hang up after 3 s of silence.
- **A batch keeps its symbols.** A primary needs n − f helpers, so with 8% lost, 2% falling silent wasted all the others' answers. Now
  the batch waits for them to come back, for as long as congestion explains, which is not at all on a healthy network.
- **A pass outlasts its survey.** Its 30 s began before the survey, so a survey of 30 s meant that no batch ever started.

**Why not halve the rate when many time out together,** as we first meant to? A rack that freezes does just that, and would slow the
living. A late answer is something that only a congested path gives. And why a rate, not a window? Frozen peers would fill a window, and
a path that is merely slow would starve behind one. Neither was built.

## Frozen peers, and slow first packets

200 nodes. For the last two rows the router drops everything to a node for some seconds after 30 s without a packet to it, and only
4 of the 16 predecessors are killed.

| until whole; dials | before | after |
| --- | --- | --- |
| no limit | 2.6 s; 4,736 | 2.6 s; 4,736 |
| no limit, 8 rebuilders, 8 helpers frozen | 6.8 s; 2,240 | 6.3 s; 2,241 |
| the same at 600 packets a second | | 50 s; 3,062 |
| first packets take 4.5 s | 12.9 s; 6,884 | 14.4 s; 4,110 |
| first packets take 8 s | 17.6 s; 10,013 | 17.7 s; 7,114 |

The first two rows are from before the last of the fixes below.

## What failed

The first version left 7 of the 56 rebuilders decoding whole stripes, 96 of them by 200 s. As we read it, their surveys had missed some helpers,
and 30 s without progress is what licenses that last resort. Now that patience is eight times the survey's length, if that is more,
and a survey asks again of those who are back by its end.

A round of eight late answers could cut the pace to its floor, and it then grew by a quarter each round. On a starved machine with 2,000
nodes such a round was often just the rebuilder's own stall: 17 of 27 fell to the floor, and the last nine to finish were all among them. Now one
round cuts to a quarter at most, and the rate doubles back. That costs the narrow link a little: the first two cases above, measured
before it, now take 73 and 82 s.

## Left

A pace starts at 256 turns a second, and learns nothing for a second or two. That first burst can still cost a crowded machine's nodes
their heartbeats: in the largest run up to 11 counted as dead, and none from 20 s on.
