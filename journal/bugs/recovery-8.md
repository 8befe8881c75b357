# recovery-8, check-1, check-2: a ledger that went back unannounced denied blobs, and had them deleted

**Seen.** The ledger's rows were put back under a coordinator that had slept through the loss. Certified blobs got 404. Nodes deleted them after the delay, or at
once if they were low on space, and a rebuild then found nothing.

**Cause.** A mark was only a count, which the ledger soon passed again. And the nodes were heard only when the database announced a new instance.

**Fix.** Commit numbers name a history, nodes keep every mark that may disagree, and no denial, listing or deletion rests on a ledger that the nodes haven't
vouched for. A new bucket has its mark replicated, like a new name. [vouching.md](../vouching.md) has the design.

**Tests.** `a_ledger_that_goes_back_unannounced_costs_a_recovery_and_no_blob`, `nothing_that_it_has_lost_is_denied_or_left_out_while_no_node_can_say_so`,
`nothing_is_denied_or_deleted_while_too_few_nodes_can_vouch`, and the `unannounced` tests of the coordinator and the node.
The first used to expect the 404. It now expects 503, with no delay to protect the blobs.

**Cost.** A 404, a 410 or a page of a listing waits for a round to the nodes, and gets 503 if too few answer. Garbage waits up to five heartbeats more, also on a full node.
Every transaction reads one more table, and one that changes something adds a row. The ledger has a migration, a node's identity file a new field, and several messages changed.
[The figures](../vouching.md#measured).

**An independent check** followed every call that a gateway makes for an editor, and every deletion on a node. It found three faults, each now with a test that failed before.

- Six answers skipped the round: S3's ListParts (404), the native list of parts, a blob's references, the deletion of a bucket whose keys had been lost (204), and a put or a delete
  whose `If-Match` named the lost version (412). They are now in `nothing_that_it_has_lost_is_denied_or_left_out_while_no_node_can_say_so`.
- A `Vouched` call has a kind of its own, so every listing had left its lane, and 256 fixity reports could run at once (`listings_that_the_nodes_have_vouched_for_are_bounded_too`).
- A listing got 503 once the ledger had been slow for 2 s, where it used to wait (`a_listing_waits_for_a_ledger_that_is_slow`). The epoch is now compared after the answer's transaction, so the cache's age no longer matters.

By reading, it found no way for a healthy ledger to be called restored, after a failover, a lost answer to a commit, an upgrade, a rebuild or a node's long absence, and none for deletion to starve.
A bad sector can cost a node its newest mark, which counts against f like a lost disk.

**A test that this changed.** `as_nodes_die_uploads_stop_past_f_and_reads_past_2f` expected 404 at once with over f shards just killed. Until they count as dead too few can vouch, so it failed now and then with 503.
It now takes a 503 for that one request, and requires 404 at the first try once they are dead, and when one more has just failed. An independent check agreed that the old assertion was wrong,
and had a first, looser replacement tightened. A second agreed: those nodes may hold the only marks of a newer ledger, so a 404 then would be a guess. The 503 must now say that too few can vouch.
