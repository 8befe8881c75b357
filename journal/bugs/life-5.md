# life-5: a hold, a second upload or an S3 copy makes a gateway forget a blob, so it is refused when the ledger is away (open)

**Found by** an independent test of a blob's life.

**It takes.** Plain use, and one ordinary fault.

**Trigger.** Read a blob through a gateway. Through the same gateway hold it, upload the same bytes again, or copy its S3 object. Kill the coordinator, and read it.

**Seen.** All three such blobs get 503 with the cause `coordinator`. A fourth, which was read and then left alone, is served. None was ever deleted, and none has other stripes than before.

**Cause.** crates/client/src/commit.rs, `confirm_blob`, and health.rs, `examine`, call `Found::forget`, and nothing looks the blob up again. `examine` even fetches the blob at once, and doesn't keep it.

**The same mistake.** `restore`, and `put` of a large file that is saved already, are holds.

**Why it is open.** No fix has been tried yet. Suggested, from reading: use `Found::doubt`, which "has it looked up again, but keeps it in case the ledger is away". Forget only if the commit made a new blob or replaced its stripes.

**Test.** `scripts/repros life-5` runs [its script](../../repros/life/a-hold-or-copy-makes-a-gateway-forget-a-blob-it-needs-in-a-ledger-outage.py), which is expected to show the bug.
