# r3-operator-7: a failover replaced a server's `ALTER SYSTEM` with another's

A broken promise. **Found by** an independent test.

**How it showed.** The primary was cut off for 15 s, and then ran with its successor's `shared_buffers`.

**Cause.** `pg_rewind` and `pg_basebackup` both bring the source's `postgresql.auto.conf`.

**Fix.** The file is kept beside the folder before a rewind or a copy, and put back just before PostgreSQL starts. So a crash or a second try in between keeps it too.

**Tests.** `test_a_server_starts_with_its_own_settings_after_a_copy_or_a_rewind` in [`ledger_repairs.py`](../../crates/shardtide/tests/cluster/ledger_repairs.py).

**Cost.** A new machine starts with no such settings, where it had the primary's. A restored backup still has those of the machine that took it.
