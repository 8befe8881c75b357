# edges-5: `stat` names a key that has other bytes

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** With versioning, `stat` and `rm` print `named s3://BUCKET/KEY` for a noncurrent version's blob, even if the key is deleted. Nothing tells it from the current version. An operator who follows that name to upload a [lost blob](../../docs/operating.md#a-lost-blob) again, or to delete it, would cover a sound master.

**The promise.** [commands.md](../../docs/commands.md#deleting): `stat` shows what refers to a blob.

**Cause.** `NAMES` in `crates/ledger/src/holds.rs` gives the bare key for a row of `kept_versions`. By reading, `fsck --findings` shows names in the same way.

**Suggested fix.** Mark a noncurrent version, and give its ID.

**Test.** [The script](../../tests/regression/versions/stat-names-a-key-that-has-other-bytes.py).
