# recovery-10, check-4: on SQLite a frozen coordinator stopped all writes

**How it showed.** One of two coordinators was frozen in a transaction. Every upload got 503, `database is locked`, until it thawed.

**Cause.** SQLite's lock is the kernel's, and only its holder can let it go.

**Options.** Deciding outside the lock only shortens the time at risk. Taking the lock away, by swapping the files, leaves a process that may yet
checkpoint into the database. Killing the coordinator works, but turns a pause into a crash, and would also kill one that is only slow.

**Fix.** A coordinator never holds the lock. A [child process](../../crates/ledger/src/writer/mod.rs) runs its transactions' statements, and ends one that has
waited 2 s for the next, as PostgreSQL does. If that process is frozen too, another writer kills it, once it has seen for 2.8 s that it has the lock,
is a writer, and has not run. Its coordinator loses one transaction. The simulator's connection has the same timeout, and the judge no longer
excuses the time for which a coordinator on SQLite is frozen. Drills now leave one frozen for good.

At first a writer was killed when its coordinator stopped, which left the newest commits in the log, where a copy of the one file lacked them.
A coordinator now closes the ledger.

**Tests.** `a_coordinator_freezes_in_a_transaction_on_sqlite`, `a_coordinator_that_is_stopped_leaves_sqlite_in_one_file`, and `bounded-stalls` in the simulator and the drills. The independent checks looked for the
lock in the coordinator's own process; [the patch](../patches/recovery-10.patch) has them look in its child as well.

**Cost.** On SQLite only: a process for each coordinator, and a round trip over a local socket for each batch of statements.

**What remains.** A writer that is frozen with the lock, in a PID namespace of its own or as another user, can't be ended. A coordinator that
freezes in the middle of a read stops no write, but keeps the log from being reused until it thaws.
Neither breaks a promise: [docs/ledger.md](../../docs/ledger.md) requires one user and one PID namespace of coordinators on SQLite, and a log that grows refuses nothing and is reused afterwards.

**An independent check** tried blackouts, power cuts, restores and a slow disk, and read the writer for lost, partial and false commits, and for whom it
may kill. It found that a writer was killed when its transaction timed out. If it was in a checkpoint of over 5 s, as after a backup has kept the log from
being reused, the next commit began that again: with two coordinators, for good. A writer that is given up on now finishes its statement and ends by itself
(`a_slow_checkpoint_on_sqlite_is_let_finish`). It also found that the patched scenario could take a writer that was only finishing a commit for a
coordinator caught in a transaction. The patch now has it look again after 0.2 s, as the script does.

**The test of what remains,** `a_frozen_writer_keeps_sqlite_from_no_coordinator_in_another_container`, is expected to fail.
