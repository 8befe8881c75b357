# standby-1: in an outage, a scoped token reads what has left its scope

**Open.** Security. **Found by** an independent test of the fix of [commit-4](commit-4.md), which caused it.

**How it shows.** A token for `reels` asks for a blob's size. An admin moves the object to another bucket, and the gateway then answers the token's request for the blob's references with 403. Later PostgreSQL stops, and the same gateway sends the token the whole blob. The move was confirmed before the outage, and nothing limits how long before.

**The promise.** 24: a token can do only what its role and scopes allow. A scoped one "reaches a blob by ID only if it holds the blob or covers one of its names".

**Cause.** `Client::find_in_scope` in `crates/client/src/lookup.rs` remembers an allowed read with no date. Only a refused read of the bytes, through that gateway, removes the entry.

**Suggested fix.** Date each entry, and honor it only if the ledger gave it within seconds of when it was last heard. To keep older ones, ask again in the background, or drop them as names and holds are removed. Let every refusal remove the entry.

**Script.** [in-an-outage-a-scoped-token-reads-what-has-left-its-scope.py](../../tests/regression/network/in-an-outage-a-scoped-token-reads-what-has-left-its-scope.py).
