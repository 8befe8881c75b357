# 0.2 on separate machines

Nothing since [0.1](real-machines.md) has run on more than one machine. [On one of 32 cores](change-figures.md), a change on 2,000 nodes multiplies uploads' p99 by 1.8, where the bar is 1.3.
There the nodes, the gateways and repair all share the cores, and a replaced machine of 80 nodes gave a slowest upload of 20 s.

## What one machine can't say

| | question | why not on one | the smallest cluster that can |
| --- | --- | --- | --- |
| a | Does the new commit path, with [one sync](one-sync.md) and [fewer marks](mark-replicas.md), keep every confirmed upload through a power cut of some machines, and of all? | A killed process leaves its unsynced writes in the page cache. The store's tests and the simulator cut the power only in a model of a disk, and without PostgreSQL | Ten storage machines, so that one is f. Three of them hold the ledger too. One more has the gateway, and the load keeps its record on another |
| b | What are the ratio and the stalls when machines of 80 nodes have their own cores and a network, and one dies and is replaced? | The newcomer's work and editors' compete for one kernel's cores, locks and loopback | 25 machines of 80 nodes and a spare, with the ledger, gateways and load apart |
| c | Does the brief's test pass: 2,000 nodes on 1,000 small machines, with 8% replaced and 30 leavers cut off? And at 4,000 uploads a minute? | 2,000 nodes on 32 cores have no room to spare, and no peer is ever silent | That one, for a few minutes, and only once a and b have passed |

The bars are no violation, no failed upload, no stall over 5 s in a change, an upload p99 of at most 1.3 times the calm's, and the change's bound kept.
