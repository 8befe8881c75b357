# roll-3: a new standby waits for minutes for its copy from a lost primary

Hang. **Found by** an independent test of the operator's tools.

**How it shows.** An empty machine is copying the ledger when the primary loses its cable and its power. The synchronous standby is promoted. The new machine stays at "creating replica", so no commit has a standby, and every write fails. In the one run that waited, that ended by itself after 200 s.

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): losing the primary stalls uploads for about half a minute.

**Cause.** Patroni's keepalives end the first copy within 20 s, before the leader key has lapsed. So the second dials the lost machine too. `crates/shardtide/src/machine/ledger/copy-standby.sh` gives `pg_basebackup` no time limit for connecting, and it stays in `SYN-SENT` until the kernel gives up.

**Fix.** `PGCONNECT_TIMEOUT` is 10 s for all the ledger's programs, and so for Patroni's `pg_rewind` too.

**Cost.** None.

**Test.** `a_copy_gives_up_on_a_primary_that_never_answers`, and [the script](../../tests/regression/deploying/a-new-standby-waits-for-minutes-for-its-copy-from-a-lost-primary.py).
