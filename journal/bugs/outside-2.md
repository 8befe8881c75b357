# outside-2: a new cluster was founded over a lost ledger

**Found by** the outside tester.

**Seen.** With the ledger and one node's disk lost, `local up` founded a cluster on the empty node, and every saved file got 404. On a real fleet `status` advised the `epoch advance` that did the same. Both repeated.

**Cause.** Epoch 0 was taken to mean that there had never been a cluster, whatever had shown otherwise.

**Fix.** A cluster's ID [binds only once it has had a committee](../../crates/protocol/src/fleet/strangers.rs), and then everybody checks it.

- A local directory notes its cluster before the first advance. `local up` refuses any other ledger, and names `ledger rebuild`.
- A coordinator [notes in the ledger](../../crates/coordinator/src/strangers.rs) each node or gateway of another cluster that calls. At epoch 0 `status`, each 503 and `token create` then say so, and the first advance
  is refused without `--new-cluster`. Later it is only a warning, so a stray node stops nothing.
- Such a node waits for its ledger, where it used to end. One that is empty, and has heard of no committee, drops the cluster that it joined for another, and a rebuild takes it for empty.
- At epoch 0 an unknown token gets 503, and not 401.

**Test.** `local_up_founds_no_cluster_over_a_lost_ledger`, `nor_does_an_advance_and_the_node_that_joined_it_is_no_obstacle_to_a_rebuild`, `a_running_gateway_shows_the_loss_and_a_flag_overrules_it`.

**Cost.** A field in the fleet, in `Advance` and in `local.json`. A wrong token gets 503 until a new cluster has its committee.

**What is left.** If every node and gateway of the lost cluster is down, nothing shows it, and an operator's advance founds another. `status` says so when one returns, and [docs/ledger.md](../../docs/ledger.md#two-clusters) has the way to keep both clusters' blobs.
