# life-5: a hold, a second upload or an S3 copy made a gateway forget a blob, so it was refused when the ledger was away

**Found by** an independent test of a blob's life.

**How it showed.** Read a blob through a gateway. Through the same gateway hold it, upload the same bytes again, or copy its S3 object. Kill the coordinator, and read it. All three such blobs get 503 with the cause `coordinator`. A fourth, which was read and then left alone, is served. None was ever deleted, and none has other stripes than before.

**Cause,** as the code then was. crates/client/src/commit.rs, `confirm_blob`, and health.rs, `examine`, call `Found::forget`, and nothing looks the blob up again. `examine` even fetches the blob at once, and doesn't keep it.

**The same mistake.** `restore`, and `put` of a large file that is saved already, are holds.

**Fix.** A gateway forgets a blob only on hearing that it is gone. An edit has it looked up again, and an upload of a remembered blob does that at once.

**Test.** `a_hold_does_not_make_a_gateway_forget_a_blob`, and `scripts/repros life-5`.

**Cost.** One lookup in such an upload.
