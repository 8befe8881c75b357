# operator-4: a long rebuild used up the grace of deleted objects

Found by an independent test of the operator's tools.

**How it shows.** A master is deleted by mistake, and the cluster stops with three quarters of its grace left. After a rebuild that takes longer than that, `undelete` says "There is nothing to bring back". After an outage of the same length with a quick rebuild, it comes back. The key and its metadata are lost. The bytes stay under their ID, with the hold `(rebuilt)`.

**Promises.** 19: a deleted object can be brought back for the grace period, and "That outlasts a failover and a rebuild". 8: "A grace stands still from 5 s after the last gateway has fallen silent".

**Cause.** Each of a rebuild's transactions takes the ledger's lock, which moves the ledger's clock on by up to a second (`Remains::begin` and `begin_collecting`, in crates/ledger/src/recovery). The archive's rebuild has hundreds of thousands of pages, so that is days. Only a coordinator's liveness update records a pause, and the rebuild deletes the record that it would go by (`Liveness::out_of_service_since`). Blobs get a hold, so this did no harm until there were hidden versions and deleted buckets.

**Fix.** The first liveness update after a rebuild knows nothing of the time before it, and now records all of that as a pause. So every grace begins anew ([why](../grace-pauses.md)).

**Test.** `the_wait_for_a_rebuild_uses_up_no_grace`.

**Cost.** Hidden versions stay for up to one grace longer. Their blobs had the hold `(rebuilt)` already.

**Script.** [a-long-rebuild-uses-up-the-grace-of-deleted-objects.py](../../tests/regression/rebuild/a-long-rebuild-uses-up-the-grace-of-deleted-objects.py)
