# back-1: after a purge, `undelete` brings back drafts

**Found by** an independent test of the fixes to `undelete`. **Open.** Release 0.2.0 brings back every master.

**How it shows.** Each key has a draft, a rough cut and a master. After `rclone purge`, `undelete s3://BUCKET` exits with 0, and 18 of 20 keys have an earlier version. So it goes with `--by`, if that token wrote them too.
After a purge in batches of 1,000, it hits the key whose versions fall into two batches. The masters stay hidden, and go with their grace.

**The promise.** `undelete s3://BUCKET` [brings back a bucket that was emptied and removed](../../docs/undelete.md).

**Cause.** Removing the master uncovers the version under it for a few milliseconds. `Txn::removing` (ledger/src/kept_versions.rs) discounts such a spell only within one request, and `Selection::rank` (protocol/src/catalog/undelete.rs) takes the last spell.

**Suggested fix.** In `rank`, put a spell lower if a token's removal of a version began it, and that token's removal of this version ended it.

**Script.** [undelete-after-a-purge-brings-back-drafts.py](../../tests/regression/versions/undelete-after-a-purge-brings-back-drafts.py).
