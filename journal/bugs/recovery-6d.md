# recovery-6d: a rebuild replayed edits that only a ledger which had gone back would allow

**Seen.** By reading, and then in tests. A put is confirmed, and the ledger goes back unannounced. Before a heartbeat shows that, a put with `If-None-Match: *` comes, or a deletion with the old ETag.
It gets 503, but after the rebuild it has overwritten or deleted the confirmed value. A token whose revocation had been lost deleted keys and holds in the same way.

**Cause.** Such an edit was committed first, and the nodes were heard only afterwards. A rebuild replays every row of [the record](../record-of-edits.md), with no condition.

**Fix.** An edit that can destroy something brings the nodes' marks, from a round that began after it came: a put or a copy to a name, a deletion of keys, and the dropping of holds.
A coordinator that knows those marks to be an earlier committee's no longer carries the call out.

**Tests.** `no_rebuild_replays_a_deletion_that_only_a_ledger_which_had_gone_back_would_allow`, `a_put_whose_condition_holds_only_on_the_new_history_is_not_committed`, `no_edit_is_made_on_the_testimony_of_an_earlier_epoch`.
`nor_any_deletion` now stops at this round, so `nor_any_bucket` tests the one that follows the mark. Two tests that need a deletion which no node has stored now send it to the coordinator themselves.

**Cost.** Those edits wait for one more shared round, which needs no disk: 5 ms on 20 nodes, and up to 100 ms in the archive. With over 2f shards of volume 0 down they got 503 and took effect, and now they get 503 and don't.

**What is left.**

- On such a ledger a revoked token can still add a blob, a hold or a bucket, which gets 503 and may stand. It can also give [an operator's commands](recovery-8b.md#what-no-design-could-avoid).
- By reading, a condition can still be judged wrongly if the other put is confirmed, and the ledger loses it, all between this edit's round and its commit. Both values' bytes are kept.
