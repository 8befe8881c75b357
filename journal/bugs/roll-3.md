# roll-3: a standby goes on waiting for its copy from a lost primary

Hang. **Found by** an independent test of the operator's tools. It is open.

**How it shows.** An empty machine is copying the ledger when the primary loses its cable and its power. The synchronous standby is promoted. The new machine stays at "creating replica", so no commit has a standby, and every write fails.

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): any two of the three machines will do.

**Cause.** `crates/shardtide/src/machine/ledger/copy-standby.sh` runs `pg_basebackup` with no `connect_timeout`, and with the kernel's keepalive, which begins after two hours. Patroni doesn't end a copy when the leader changes.

**Suggested fix.** Add `connect_timeout`, `keepalives_idle`, `keepalives_interval`, `keepalives_count` and `tcp_user_timeout` to its connection string. Patroni's `pg_rewind` may need the same, which wasn't tried.

**Test.** [The script](../../tests/regression/deploying/a-standby-waits-for-hours-for-its-copy-from-a-lost-primary.py).
