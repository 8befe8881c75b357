# The brief's test on 1,000 machines

## The question

On [500 machines](redesigns-on-machines.md#b-a-change-on-500-machines) a change doubled uploads' p99 at 400 a minute, and at 4,000 uploads collapsed behind the ledger, and the new machines, with five nodes to a core, were late.
**With those causes worked on, and with the brief's two nodes or so to a machine, are the bars met?** They are no violation or failed upload, no stall over 5 s, a p99 of at most 1.3 times the calm's, and the bound.

One machine can't say. There the ledger is no round trip away, no peer is slower than the rest, and a killed node's port answers. The smallest cluster that can is the brief's own, for two changes.
