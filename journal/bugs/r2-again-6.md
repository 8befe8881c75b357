# r2-again-6: a batch delete that is retried across `upgrade --finish` deletes a later master

**Found by** an independent test of the order of edits, on f0fe6601. It came with the fixes of the order of edits: a807bacb doesn't have it.

**How it shows.** On a cluster that a807bacb made, boto3 deletes 150 keys from a list that has one of them twice. The answer is lost, a master is put to another of those keys, and the upgrade is finished. boto3's retry deletes the master. By reading, a list of versions does the same if a key's `null` version is in a later batch than its others. The finish has to fall between two tries, so this is rare.

**The promise.** Promise 20: "Writes, deletions and commands take effect once, and in order".

**Cause.** `batches_of` (`s3/src/write.rs`) groups such a request's keys in one way below version 12, and in another from then on. A call's notes are stored under its batches' keys, so the retry finds none.

**Fix.** Keys are grouped as in 0.2.0 again, at every version. For [edges-8](edges-8.md) only the order of the groups changes, which no note depends on.
That left a list that deletes one key by name in two of its hundreds to overtake itself. So a deletion's note now names its request, and keeps the time of the last edit by any other. Only that time counts for the request's later batches.

**Test.** `a_batch_delete_is_grouped_as_every_release_groups_it`, in [write.rs](../../crates/s3/src/write.rs), and a-batch-delete-that-is-retried-across-the-finish-deletes-a-later-master.py (last in 8a78b3d5). It needs a807bacb in `$OLD_SHARDTIDE`. The second part has `test_nor_is_one_that_names_a_key_in_each_hundred_unless_another_has_edited_it`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py).

**Cost.** About 20 more bytes in a deletion's notes.
