# fleet-8: the documented `pg_dump` emptied the last backup

**Found by** an independent test of `scripts/fleet` and local clusters.

**Seen.** With the ledger away, `ledger.dump` was left with 0 bytes.

**Cause.** `pg_dump` empties its file before it connects. It would also have put the dump of an empty database in a good one's place.

**Fix.** The documented steps give each dump a new name, and only once it is whole and synced.

**Test.** `the_documented_dump_harms_no_earlier_one_while_the_ledger_is_away`, which runs the document's own lines.

**Cost.** Old dumps have to be removed by hand.
