# copy-4: CopyObject carries a false ETag onto the key that had it

**Found by** an independent test of the fixes to the mirror and the commands.

**How it shows.** A client gives other bytes a key's multipart ETag, at another key, and copies them onto the first. A reader who has the old bytes gets 304, and a stale `If-Match` overwrites the new ones. This is [moving-4](moving-4.md) by another route.

**The promise.** No client can make other bytes pass for a key's earlier value by their ETag. docs/s3.md says to use the ETag in conditions.

**Cause.** `check_etag_is_free` in crates/gateway/src/object_uploads.rs asks only about the key that is written. CopyObject keeps its source's ETag unchecked.

**Fix.** A copy asks whether its key has had an unchecked ETag with other bytes, and then gets another.

**Test.** `false_etags::`. The check has since gone, since [no false ETag is taken](moving-4.md) at any key.

**Cost.** One more call for a copy of an object that came in parts, or has over 256 MiB.

**Script.** [s3/a-copy-carries-a-false-etag-onto-the-key-that-had-it.py](../../tests/regression/s3/a-copy-carries-a-false-etag-onto-the-key-that-had-it.py).
