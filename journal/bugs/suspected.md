# Suspected, and not shown

Independent readings of the latest fixes found these. None has been reproduced, so none has a test. None is thought to lose data.

| where | what may happen | a fix to try |
| --- | --- | --- |
| [change-30b](change-30.md) | A late heartbeat takes a lost blob out of `status` until the next one. | Keep the report with the higher version |
| [called-lost](called-lost.md) | `status` briefly names a sound blob as lost, on a node's early verdict after a partition. | Let a verdict stand before it is reported |
| [E2](E2.md) | A leaver that has just restarted counts against f, though `nodes --unready` leaves it out. A rolling restart's next `maintenance` is refused for about a heartbeat. | Show it as `behind` |
| [F1b](F1b.md) | A decoder keeps early deliveries for up to 6 s outside its limit on memory. | Bound those that wait |
| [A6](A6.md) | A node that lies keeps its peers decoding with `Recheck`, outside the repair rate. | Charge those decodes to the rate |
| [recovery-6d](recovery-6d.md) | A put is confirmed and lost by the ledger between a conditional edit's round and its commit. That edit gets 503, and stands after the rebuild. | Record conditions, and judge them in the replay |

One more has been seen, but only while the machine's own disk stalled. A node then takes virtual flash for a hard disk until it restarts, and so gives space back late. `disk_kind` in its settings prevents that.
