# upgrading-5: with no backup, `status` offered the nodes that keep a rebuild's fragments for unplugging

**Found by** an independent test of upgrading.

**Seen.** As in [revive-5](revive-5.md), but for blobs that were older than the record of edits.

**Cause.** `status` held those nodes back only while the catalog had a lost blob, and nothing knew of these.

**Fix.** The rebuild notes with the fragments that it went on without more than f shards, and `status` goes by that too.

**Test.** `no_node_is_offered_for_unplugging_while_it_may_keep_fragments_of_a_lost_blob`. Its script needs 6b9345b's program in `$OLD_SHARDTIDE`.

**Cost.** After such a rebuild no node is offered until `--abandon-after` has passed.
