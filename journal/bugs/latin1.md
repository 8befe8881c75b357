# latin1: in a database that isn't UTF-8, an odd name for a token failed a whole transaction

**Found by** independent tests of access and of the life cycle, by reading.

**How it showed.** On PostgreSQL with `ENCODING LATIN1`, `token create` or `rm --holder` with a Chinese name made the ledger "unreachable" for every decision that shared the transaction, at each retry.

**Cause.** A holder's name is stored as text, which the server converts.

**Fix.** In such a database a name that is neither ASCII nor a present token's gets 400, before any statement has it.

**Test.** `a_name_that_the_database_cannot_store_is_refused_and_fails_no_transaction`.

**Cost.** There a new token's name must be ASCII, and the holds of a revoked one with another name take `rm --all`. Such a name costs one round trip on any PostgreSQL. A listing by a name that the database lacks still gets 503, and affects nobody else.
