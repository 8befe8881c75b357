# back-1: after a purge, `undelete` brings back drafts

**Found by** an independent test of the fixes to `undelete`. **Fixed.** Release 0.2.0 brings back every master.

**How it showed.** Each key has a draft, a rough cut and a master. After `rclone purge`, `undelete s3://BUCKET` exits with 0, and 18 of 20 keys have an earlier version. So it goes with `--by`, if that token wrote them too.
After a purge in batches of 1,000, it hits the key whose versions fall into two batches. The masters stay hidden, and go with their grace.

**The promise.** `undelete s3://BUCKET` [brings back a bucket that was emptied and removed](../../docs/undelete.md).

**Cause.** Removing the master uncovers the version under it for a few milliseconds. `Txn::removing` (ledger/src/kept_versions.rs) discounts such a spell only within one request, and `Selection::rank` (protocol/src/catalog/undelete.rs) takes the last spell.

**The first fix** took one token's removals within a minute of each other for a purge. That chose wrongly, with exit 0, in two cases: a withdrawn upload came back if the master was removed within a minute of it, and a draft if a purge stalled for longer.

**No rule can always choose rightly.** Put A, put B, remove B, remove A: the requests are the same whether B is a master that is purged, or a bad render that is withdrawn.

**Fix.** The command finds that doubt with no regard to time, lists the versions, and exits with 1. It restores the newest only if the key was emptied in one go, along with another. Any other such key is left alone. [The options](../what-a-key-showed.md#a-purge-or-a-withdrawal).
The editors' page shows a row for each of those versions, and its button for all rows leaves them out.

**Tests.** `a_purge_in_any_order_is_undone_with_the_last_value`, `after_two_removals_by_id_no_version_is_chosen_in_silence`, and two cases in `mistakes_are_undone`. The model of random histories has the rule too.

**Cost.** A field in `Spell`, which is not stored. After a purge, plain `undelete` exits with 1 where 0.2.0 exited with 0. After the purge of a single key it needs `--since`.

**Script.** [undelete-after-a-purge-brings-back-drafts.py](../../tests/regression/versions/undelete-after-a-purge-brings-back-drafts.py).

**Why its keys have bytes of their own** (d9f82ebd). With the same three values in every key it makes about 1,100 puts of known bytes, each of which is checked on every shard. On a busy machine it then ran out of its 190 s, once with 46121276 and once with 8a78b3d5.
Such puts have not become slower. These are the seconds that 72 puts took, eight at a time, on ten nodes. The two programs took turns, three times each with two rounds, at a load of 100 to 140 on 32 cores.

| | bytes of their own | the same bytes |
| --- | --- | --- |
| 8a78b3d5 | 0.7 to 1.4 | 2.2 to 3.8 |
| 46121276 | 0.8 to 1.2 | 2.1 to 3.7 |

Nor does the time grow with a blob's names. Side by side, at a load of up to 250, three batches of 252 took 26, 32 and 27 s with the old program, and 26, 31 and 26 s with the new. No quiet machine was tried.
