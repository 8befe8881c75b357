# F1b: one working node's secret can have blobs lost (open)

**How it shows.** On the grid, replace some nodes. With any working node's secret, `Deliver` to each new holder the slivers of another payload, under a live stripe's number.
The holders count the stripe as held, read it back, and report ready. The change finishes, and the old holders are released. The blob then gives 503, while `status` shows a full margin
and says that the old machines can be unplugged. A stripe is lost once over 2f of its shards have been forged, in one change or over several.

It takes malice and a secret that works. A retired node can't do it. Before [F1](F1.md) any node's files could do far more.

**Cause.** Nodes are trusted to fail, but not to lie.

1. `Deliver` takes the stripe's root from its caller, and a live set has only numbers. No later step compares that root with the ledger's, except after a rebuild.
   A sliver that is held is never overwritten, so the forger needs a gap: a move, a wiped disk, a missed write, or a number that has yet to be used, which fails that upload.
2. A sliver's checksums are CRCs keyed by the root, which every node knows. So a forger can also make a wrong sliver that passes under the right root, as a decoder, a maker of sums or the source of a copy.
   Under Red Stuff `Deliver` is refused, but a helper's symbols are checked by the same CRCs. This second way was found by reading, and not tried.

**What a fix needs.** Asking the ledger for each delivery's root would mend only the first, and adds a call for every holder of every stripe in a storm.
Both need something that a node can check and can't make: a hash of each sliver, under a root that the gateway signs. That changes the slivers' format.

**Until then,** retire a node as soon as its secret may be known to others.

**Test.** `one_working_nodes_secret_loses_no_blob_in_a_change`, in [known_bugs.rs](../../crates/shardtide/tests/cluster/known_bugs.rs), is expected to fail. Without the forged calls the blob reads back.
