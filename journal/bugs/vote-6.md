# vote-6: a coordinator refuses a self-signed ledger that it used to take

**Found by** an independent test of the ledger's authorities. It is open, and came with the fix of [specs-3](specs-3.md).

**How it showed.** The URL had `sslmode=require`, and named the server's own certificate from `openssl req -x509` in `sslrootcert`. `psql` and release 0.2.0 connect. The coordinator never starts, and logs `CaUsedAsEndEntity`. It doesn't either if `PGSSLROOTCERT` names a file that is missing. It takes a ledger on the same machine, or one with no password.

**The promise.** An [upgrade](../../docs/upgrading.md) keeps a cluster working, or has its step in the changelog.

**Cause.** `choose_authorities` in `crates/ledger/src/password.rs` turns `require` into `verify-ca`. Unlike OpenSSL, rustls takes no authority's certificate as a server's.

**Suggested fix.** Leave `require` as it was, since `protect` insists on `verify-full` wherever a password would leave the machine. Or else give the upgrade a step, and say in the error what to do.

**Test.** [The script](../../tests/regression/deploying/a-coordinator-refuses-a-self-signed-ledger-that-it-used-to-take.py).
