# edges-2: a confirmed event hold protects nothing

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** boto3's `put_object_retention` with `EventHold: ON` for seven years, for compliance, got 200. Once its near `RetainUntilDate` had passed, the version could be removed, by a writer too. In the same way `create_bucket` drops its `Tags`, and versioning its `ExcludedPrefixes`. A `DefaultRetention` outside its `Rule` sets no default, and a `Filter` outside its `Rule` leaves a lifecycle rule that covers the whole bucket. All get 200.

**The promise.** [Object Lock](../../docs/versioning.md) works as in S3, and what a write asks for that is [not supported](../../docs/s3.md#what-is-supported) gets `NotImplemented`, as an event hold in a header does.

**Cause.** `s3s` skips unknown children of a document's root, though it refuses deeper ones. `gather` in `crates/s3/src/body.rs` and `require_supported` in `crates/s3/src/access.rs` don't look for them.

**Suggested fix.** List the children that each operation's root may have, and refuse any other. `<EventHold>OFF</EventHold>` may pass, as its header does.

**Test.** [The script](../../tests/regression/versions/a-confirmed-event-hold-protects-nothing.py).
