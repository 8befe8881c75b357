# standby-1: in an outage, a scoped token reads what has left its scope

Security. **Found by** an independent test of the fix of [commit-4](commit-4.md), which caused it.

**How it shows.** A token for `reels` asks for a blob's size. An admin moves the object to another bucket, and the gateway then answers the token's request for the blob's references with 403. Later PostgreSQL stops, and the same gateway sends the token the whole blob. The move was confirmed before the outage, and nothing limits how long before.

**The promise.** 24: a token can do only what its role and scopes allow. A scoped one "reaches a blob by ID only if it holds the blob or covers one of its names".

**Cause.** `Client::find_in_scope` in `crates/client/src/lookup.rs` remembered an allowed read with no date. Only a refused read of the bytes, through that gateway, removed the entry.

**Fix.** That fix is undone, so every such read asks the ledger. Dating the entries would only have narrowed the leak: a gateway can't know of a move that was confirmed just before the outage. It would also have kept only the last seconds' reads going.

**Cost.** [commit-4](commit-4.md) was open again, until the nodes could show that nothing had left a scope.

**Test.** [in-an-outage-a-scoped-token-reads-what-has-left-its-scope.py](../../tests/regression/network/in-an-outage-a-scoped-token-reads-what-has-left-its-scope.py).
