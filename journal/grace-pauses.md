# When a grace stands still

A grace is the time in which a deletion can be undone. Since [life-2](bugs/life-2.md) it stood still while the coordinators heard no gateway, or too few of the first volume's nodes.
Independent tests found four more states in which `undelete` could not work, and the grace ran on: during a rebuild (operator-4), while a restored ledger waited for one (operator-7),
while no gateway reached the nodes (history-1), and while the nodes of another volume were away or failed their reads (history-2).

Now a grace runs only while there is proof of service: a gateway has renewed its session within 5 s, and in every volume all but f shards are on nodes that are heard, have not failed, and answer that same gateway.

| option | outcome |
| --- | --- |
| Pause from a rebuild's start to its end | Misses the wait for the rebuild. |
| Have a rebuild keep the time of the last liveness update | Exact, but the ledger's crate would have to read the coordinators' record. It also counts the time in which a stale copy served unnoticed. |
| **Begin every grace anew after a rebuild** | Chosen. It removes a special case, and takes no space, since a rebuild holds every blob anyway. |
| Pause beyond 2f shards | A stripe is certified on n − f shards and needs n − 2f, so f + 1 can put it out of reach. |
| **Pause beyond f shards** | Chosen. It is also when parts can't be saved, so one rule serves graces and uploads. |
| Go by the nodes that no gateway can call | Two gateways that each reach half of the nodes would pass. So each is judged alone. |
| A list of pauses for each volume | A blob spans volumes, and a row doesn't name them. Beyond f, space can wait. |

A full node doesn't count, or a full fleet could never delete. Nor does a dead previous holder whose successor has fetched all that can be had, or a lost blob could never be deleted.
So an operator who replaces the missing nodes lets the grace run again. A grace of 0 s ignores all pauses.

Unfinished uploads also stand still while an unsafe ledger refuses their parts. Nobody had reported that.

**Cost.** Nothing is deleted while any volume is beyond f. A liveness update walks the committee twice where it did once, and once more for each gateway that is cut off. No format changes.
