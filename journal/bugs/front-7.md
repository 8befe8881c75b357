# front-7: a blank in the ledger's URL hides its standbys

**Found by** an independent test of the fix of [list-spelling](list-spelling.md).

**How it shows.** With `postgres://shardtide@db1:5432, db2:5432, db3:5432/shardtide` a coordinator works, and logs no warning. After a failover it never finds the new primary, and uploads stay down.

**Promise.** [ledger.md](../../docs/ledger.md#failover): "Give the coordinators every server, and they find the primary by themselves."

**Cause.** `Database::new` (`ledger/src/database.rs`) doesn't trim the hosts, and takes one whose URL can't be parsed.

**Fix.** The servers are trimmed, and a URL in which only some can be parsed is refused.

**Test.** `a_standby_after_a_blank_is_tried_and_a_misspelt_one_is_refused`, and [the script](../../tests/regression/deploying/a-blank-in-the-ledgers-url-hides-its-standby.py).

**Cost.** A coordinator whose URL has a misspelt standby no longer starts.
