# net-7: a start dropped the live ledger's tables, once its user had a schema

**Found by** an independent test of the network and the ledger's servers.

**Seen.** After `CREATE SCHEMA AUTHORIZATION shardtide` a coordinator made a second ledger there, and dropped five tables of the first.

**Cause.** `CREATE TABLE IF NOT EXISTS` looks in the path's first schema, and `DROP TABLE IF EXISTS` in all of them.

**Fix.** Each connection is [confined](../../crates/ledger/src/dialect.rs) to one schema: the first in its path that has a ledger, or else the first. Nothing is dropped where there was no ledger.

**Test.** `a_new_schema_does_not_hide_the_ledger`, `founding_drops_no_table`.

**Cost.** A second cluster in one database must have a path without the first's schema.
