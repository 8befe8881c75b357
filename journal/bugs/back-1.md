# back-1: after a purge, `undelete` brings back drafts

**Found by** an independent test of the fixes to `undelete`. **Fixed.** Release 0.2.0 brings back every master.

**How it showed.** Each key has a draft, a rough cut and a master. After `rclone purge`, `undelete s3://BUCKET` exits with 0, and 18 of 20 keys have an earlier version. So it goes with `--by`, if that token wrote them too.
After a purge in batches of 1,000, it hits the key whose versions fall into two batches. The masters stay hidden, and go with their grace.

**The promise.** `undelete s3://BUCKET` [brings back a bucket that was emptied and removed](../../docs/undelete.md).

**Cause.** Removing the master uncovers the version under it for a few milliseconds. `Txn::removing` (ledger/src/kept_versions.rs) discounts such a spell only within one request, and `Selection::rank` (protocol/src/catalog/undelete.rs) takes the last spell.

**Fix.** A spell is *passing* if one token's removals by ID begin and end it, within a minute. It ranks where its version was written, unless `--since` falls within it. If the purge took a newer version from under a marker, that one comes back.

**Test.** `a_purge_in_any_order_is_undone_with_the_last_value`. The model of random histories has the rule too.

**Cost.** A field in `Spell`. A token that withdraws a bad upload, and removes the master by its ID within a minute, looks like a purge: the bad upload comes back, as in 0.2.0, unless `--since` parts the two. With no limit of time that would hold for days. A purge that stalls for longer, in the middle of a key, needs `--since`.

**Script.** [undelete-after-a-purge-brings-back-drafts.py](../../tests/regression/versions/undelete-after-a-purge-brings-back-drafts.py).
