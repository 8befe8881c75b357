# scribe-8: a resumed `put --to` gives new bytes the date of the old

**Found by** an independent test of the first fix of [scribe-3](scribe-3.md), which brought it. **Fixed.**

**How it shows.** `put --to` of a large final cut is interrupted. A draft of the same size is saved under its key, and a reader syncs that. The put is run again, and the final cut gets the draft's date. The reader's `aws s3 sync --exact-timestamps` exits with 0, and keeps the draft.

**The promise.** [s3.md](../../docs/s3.md#where-it-differs): "`Last-Modified` is when the upload began". An upload that began before the key's value is refused for this very reason.

**Cause.** `name_parts` in `crates/gateway/src/object_uploads.rs` takes the date of the upload's first part, which all runs for that file share. It takes the order from the present run, so the older date isn't refused.

**Fix.** The fix of [scribe-3](scribe-3.md) that brought it was replaced.

**Cost.** None.

**Test.** [The script](../../tests/regression/commands/a-resumed-put-to-gives-new-bytes-the-date-of-the-old.py).
