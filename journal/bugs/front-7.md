# front-7: a blank in the ledger's URL hides its standbys

**Open. Found by** an independent test of the fix of [list-spelling](list-spelling.md).

**How it shows.** With `postgres://shardtide@db1:5432, db2:5432, db3:5432/shardtide` a coordinator works, and logs no warning. After a failover it never finds the new primary, and uploads stay down.

**Promise.** [ledger.md](../../docs/ledger.md#failover): "Give the coordinators every server, and they find the primary by themselves."

**Cause.** `Database::new` (`ledger/src/database.rs`) doesn't trim the hosts, and takes one whose URL can't be parsed.

**Suggested fix.** Trim them, and refuse any that still can't be parsed.

**Test.** [The script](../../tests/regression/deploying/a-blank-in-the-ledgers-url-hides-its-standby.py).
