# recovery-2c: a successor with a few uploads stood for its shard in a rebuild

**Seen.** In the simulator, a rebuild went on without 14 shards, where f was 10. The ledger had been lost just after a switch, of which the gateways had heard and no node had. With more left out it would have given up certified blobs.

**Cause.** A copy of a slice that its node's [memo](recovery-2.md) didn't mention counted as the shard, unless another memo said otherwise. That is for a new volume's first holders. But a successor takes uploads before it
hears of its slice too, and so does a node at another's address. If the real holder isn't listed, no memo says otherwise.

**Fix.** Such a copy doesn't count if some memo shows that the volume existed when the node wrote its own. Another node had the slice then.

**Test.** `a_successor_that_has_uploads_and_never_heard_of_its_slice_does_not_stand_for_it`, and the simulator's case `lost-ledgers`, which found it in 1 seed of 200.

**Cost.** None.

**An independent check** saw the test fail without the fix. It found that the copy of a node with no memo at all still counted, as on one that had only just joined. Now it doesn't, if any memo
knows the volume: `nor_does_one_that_has_no_memo_yet`. It looked for refusals within f, and found none that this rule causes. Those that it did find are [recovery-2d](recovery-2d.md).
