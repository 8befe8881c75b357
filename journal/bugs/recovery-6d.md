# recovery-6d: a rebuild replayed edits that only a ledger which had gone back would allow

**Seen.** By reading, and then in tests. A put is confirmed, and the ledger goes back unannounced. Before a heartbeat shows that, a put with `If-None-Match: *` comes, or a deletion with the old ETag.
It gets 503, but after the rebuild it has overwritten or deleted the confirmed value. A token whose revocation had been lost deleted keys and holds in the same way.

**Cause.** Such an edit was committed first, and the nodes were heard only afterwards. A rebuild replays every row of [the record](../record-of-edits.md), with no condition.

**Fix.** An edit that can destroy something brings the nodes' marks, from a round that began after it came: a put or a copy to a name, a deletion of keys, and the dropping of holds.
A change of retention has the ledger checked first, as a new token does.
A coordinator that knows those marks to be an earlier committee's no longer carries the call out.

**Tests.** `no_rebuild_replays_a_deletion_that_only_a_ledger_which_had_gone_back_would_allow`, `a_put_whose_condition_holds_only_on_the_new_history_is_not_committed`, `no_edit_is_made_on_the_testimony_of_an_earlier_epoch`,
`nor_does_it_replay_a_change_of_retention`.
`nor_any_deletion` now stops at this round, so `nor_any_bucket` tests the one that follows the mark. Two tests that need a deletion which no node has stored now send it to the coordinator themselves.

**Cost.** Those edits wait for one more shared round, which needs no disk: 5 ms on 20 nodes, and up to 100 ms in the archive. With over 2f shards of volume 0 down they got 503 and took effect, and now they get 503 and don't.
That 503 comes only after 15 s or more of trying again. So in such an outage the grace can't be made longer, though a hold still takes effect.
An S3 put keeps its last stripe's memory during the round, which [can make a gateway refuse uploads](gateway-16.md).

**An independent check** read every outcome that a rebuild replays, retries across a switch, full disks, and losses past 2f. It found the last two costs, and that retention had been missed: a revoked token
could set the grace to nothing, and an honest change of `--abandon-after` recorded the old grace with it. After the rebuild, blobs in their grace would have been deleted. A test showed that, and it is fixed.

**What is left.** A loss between an edit's round and its commit was [recovery-6g](recovery-6g.md). These edits still reach such a ledger with no round, even from a revoked token:

| edit | after the rebuild |
| --- | --- |
| a blob, a hold, a bucket | It got 503, and may stand. It takes nothing away, though a bucket that was made twice has the later date. |
| a part, or the end of a multipart upload | Nothing: a rebuild keeps no unfinished upload. |
| [an operator's commands](recovery-8b.md#what-no-design-could-avoid), such as a revocation or a retirement | They may stand. They must work with no node up, and none deletes a blob, a name or a hold. |

That breaks no promise. The brief has none about tokens. At 6b9345b a ledger that had gone back had its tokens "as in the backup", and docs/ledger.md said to "revoke again what was revoked since".
What [the guarantees](../../docs/guarantees.md) have added since is that no such upload, hold or bucket is confirmed, and none is.

**Since [one history](../one-history.md)** such a hold, bucket or command is dropped with its row, once the lost revocation has been attested, which a gateway does within 5 s. It still stands if the ledger that is rebuilt is the very copy that made it, and it has displaced nothing.
