# usage-9: an `add` token's `put --to` can't restore a lost master

**Found by** an independent test of the clients and connectors.

**How it showed.** A master had come through S3, and was lost. `put --to` of the same file with an `add` token got "a token with the role add can't overwrite it", and exited with 1. The master stayed lost. One that had come by `put --to` was restored.

**The promise.** [Promise 8](../../docs/guarantees.md#keeping-and-reading): uploading a lost blob again restores it.

**Cause.** `OpenDestination::save` in `crates/shardtide/src/transfer/destination.rs` adds the file's date to the object's attributes, even if the token may not overwrite. `object_to_keep` in `crates/coordinator/src/edits.rs` then sees another value. It would too for the ETag, if the object came in parts.

**Fix.** If the key has these bytes, such a token sends the object's own ETag and attributes. It costs nothing.

**Test.** [The script](../../tests/regression/commands/an-add-tokens-put-to-cannot-restore-a-lost-master.py).
