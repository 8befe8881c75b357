# The stages of a change

**The problem.** Uploads arrive around the clock, and a change must neither refuse them nor chase
them. The stages (plan, switch, heal, finish, release) are the starting design's. This file is about
the places where it left a choice, or where we left it. The state machine is one pure type,
`protocol::fleet::Fleet`, which the ledger stores whole and the [model check](model-check.md) runs.

## Nodes don't need to hear of the switch

The obvious design has a node accept slivers only for shards that it knows it holds in the epoch
named. Then every upload just after a switch waits until nine nodes in ten have heard of it: a
heartbeat (up to 1 s), or a long poll held open by each of 2,000 nodes.

But an acknowledgement needs only two things to be safe:

1. It was made after its epoch began. The gateway learns an epoch only from the ledger, so that holds
   if the node just repeats the epoch that the gateway names.
2. The node won't later drop the slivers on the word of an older ledger. So it remembers the latest
   epoch that it has been asked about, and releases nothing on orders from before that.

Whether the node really holds those shards is checked where it has to be anyway, in the transaction
that certifies. So a node takes any sliver from any gateway, the switch is invisible on its write
path, and nodes can poll lazily. Slivers sent to the wrong node are released like any other slice.

## What "ready" is measured against

Not the stripes whose certificate names an earlier epoch, which would need another index in the
ledger. A node takes the first live set that it sees in an epoch as what it owes. That is a superset
by at most a heartbeat's uploads, which it was sent anyway, and it is closed.

Readiness is a level, not an event: each heartbeat lists the slices that are not ready. A lost call
loses nothing, and a node that finds rot, or restarts on an empty disk, takes its word back.

## A release names no tenure number

Rule 4 says that a release names the tenure that it ends. Here the epoch of the orders plays that
part: they release a slice only if the node has acknowledged nothing in a later epoch, and a slice
that is being dropped is neither acknowledged nor reported ready.

## Time

Deaths, sessions and the bound run on the ledger's own clock, which gains at most a second from one
transaction to the next. With wall clocks, a ledger outage longer than dead-after ends with every
node dead at once. With this one, time simply stood still.

The bound is dead-after + 2.8 T + 9.5 s, just inside what was asked. Three seconds before it, holders
that are alive but not ready stop being waited for, within f. Their predecessors keep the data.

## Wrong guesses

- *A node that is heard every second can't be thought dead.* With a short dead-after it could: its
  coordinator froze, its link took 3 s to say so, and a switch in that second took its shards away.
  The drill found it (seed 6: the rest went from 50 shards each to 77). A heartbeat now moves on to
  another coordinator after two periods. We did not add a grace period to the planner instead, since
  an operator who sees `dead` and advances expects the node to be replaced.
- *Marking nodes dead is harmless, so a blind coordinator may.* It is, but when they come back one
  by one the last few have been "dead" for long enough to start a change (found by reading). While more than 2f shards
  are silent, nobody's time of death ages.

## Measured

On handoff-20, the first complete build (2914fde) finished in 14.2 s with a crash, where T was 13 s
and the bound 51 s. No upload was retried. [benchmarks-0.1.md](benchmarks-0.1.md) has the rest.
