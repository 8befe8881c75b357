# courier-3: restoring a lost master changes its ETag, and drops its checksum

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** A master that came through S3 in parts, with a SHA-256, is lost. A `write` token's `put --to` of the same file restores it, with another ETag and no checksum. If it is not lost, the same command keeps both.

**The promise.** Promise 8: uploading a lost blob again restores it. The bytes are right, and S3's own put would change the ETag too, so this is minor. But a catalogue's ETags and checksums no longer match.

**Cause.** Only `name_existing` in `crates/gateway/src/object_uploads.rs` keeps the ETag, checksum and parts of an object that has the same blob. A lost blob's bytes are sent, and go through `put_object` or `name_parts`.

**Fix.** All three ways of making an object share `ObjectWrite::keep`.

**Cost.** One more read of the ledger for each `put --to` that sends bytes.

**Test.** [The script](../../tests/regression/commands/a-write-tokens-put-to-changes-the-etag-of-a-lost-master.py).
