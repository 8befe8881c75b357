# A model check of the epoch's state machine

The rules were first checked on a sketch. The code then departed from it: a node acknowledges in
whatever epoch the gateway names, without knowing its duties, and fences its releases with the latest
epoch that it has acknowledged. So `crates/protocol/tests/model` searches the shipped code: `Fleet`'s
`join`, `switch`, `report`, `quorum`, `observe` and `settle`, `Seat::sources`, `Duties::releases` and
`Stock::garbage`, under stateright.

    cargo test -p protocol --test model -- --nocapture

## The model

One stripe, n = 4, f = 1, three committees. A switch may come at any moment, so the second change
both follows and supersedes the first. The gateway may stay any number of epochs behind. A node may
crash with its disk, be noticed or not, and come back empty, **any number of times**, so long as
only one holder of each committee fails from its switch until a later change has finished. Giving
up on a slow holder is free. One node, the laggard, has its orders, its reports and its deletions
held up for any length of time, and may restart and so forget what it acknowledged.

In every state:

- **Safety.** A certified stripe has n − 2f shards on living nodes that a reader would ask.
- **Finishing.** If failures stop now and everybody takes a turn, the change finishes without giving
  up on anybody, every living holder has the stripe, and its predecessors are released.

| committees | laggard | states | violations |
| --- | --- | --- | --- |
| 0123, 4523, 0523 | 0, which leaves and returns | 2,558,199 | none |
| 0123, 4523, 0523 | 2, which stays | 2,296,858 | none |
| 0123, 4523, 6523 | 4, which comes and goes | 3,217,154 | none |

With the searches below that took 50 s, and 6 minutes of processor time, on a busy machine.

## Without each rule

The model's actors go around the rule; the shipped code has no switches. These are shortest
counterexamples, on the first row's committees. Each ends with fewer than two shards.

| without | states | what happens |
| --- | --- | --- |
| 1: only this epoch's acknowledgements count | 354,696 | Nodes 2 and 3 acknowledge. Node 2 comes back empty. After the switch its shard hasn't moved, so its old word and node 4's certify the stripe, which has two copies. Node 4 crashes. |
| 2: garbage takes a closed lease | 1,462 | Three nodes acknowledge, two of them sweep what isn't live yet, and the ledger certifies. |
| 2: no certifying under a closed lease | 5,683 | Three nodes acknowledge, the lease closes, two sweep, and the late gateway certifies. |
| 3: every slice reports anew | 206,111 | Node 3 misses the write, and stays "ready" across the switch. Node 0 crashes, node 5 copies, and the change finishes on 2, 3 and 5. Node 2 crashes. |
| 4: no release before the finish | 233,534 | Node 3 misses the write. Node 0 crashes. Node 5 copies from node 1, which is released at once, and crashes. That is one failure for each committee. |
| 4: a release names its tenure | 1,296,573 | Node 0 hears that it is released. The slice comes back, and node 0 acknowledges a new stripe before it hears that. Then it acts on the old orders, and node 2 crashes. |

With nobody marking the dead, finishing fails in two steps, so that property can fail too.

Seven bugs were also planted by hand in `Fleet`. Five were found at once: a quorum from an older
epoch, unmoved seats staying ready, a report from an older epoch, giving up on f + 1 holders, and a
fence that is one epoch short. Forgetting older keepers at a switch was **missed**, since no slice
moved on to a third node; the last row above was added for it, and finds it. Taking a report from an
earlier run of a node is not found, and can't be: a wiped node has used up its committee's f anyway.
That check buys margin, not safety.

## What made it small enough

At first every node reported and swept in steps of its own. With only one failure allowed, that was
at 2.8 million states and depth 13 when it was stopped. Now all but the laggard report and delete as
soon as they may, which can only lose more, and that search ended at 803,047. Then states were made
to forget their history (past changes, incarnations that no message names). That needs no bound on
failures at all.

## What it leaves out

Two laggards at once; a shard's two slivers (any two shards rebuild a third here); the planner; the
ledger's own failures, since transactions are atomic; rules 5 and 7. Rule 6 has [a model of its own](mark-replicas.md#the-model), and so has [its fence](catching-up.md#the-model). `Standing` and the coordinator's
check of the lease are restated in the model, not run.
