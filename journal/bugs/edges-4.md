# edges-4: a new scoped token undeletes an earlier owner's bucket

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** A bucket was emptied and deleted, and then a token was made with its name as the scope. `events` showed that token nothing. But `undelete` listed the earlier keys and brought them back, and the token read their bytes.

**The promise.** None to the letter. [events.md](../../docs/events.md) keeps an earlier bucket from a later scoped token, and [undelete.md](../../docs/undelete.md#limits) does so only once another bucket has had the name.

**Cause.** `Txn::undelete_bucket` and `hidden` in `crates/ledger/src/versions.rs` take the last deleted bucket for the present one, and don't consider `Grant::made_after`.

**Suggested fix.** For a scoped token that was made after a bucket's deletion, treat that bucket as an earlier one.

**Test.** [The script](../../tests/regression/security/a-new-scoped-token-undeletes-an-earlier-owners-bucket.py).
