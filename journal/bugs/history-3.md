# history-3: SQLite built on a commit whose sync had failed

**Found by** an independent check of recorded histories, on a807bacb.

**How it shows.** The thin volume under an SQLite ledger has no room for a second, so a few syncs fail. It gets room, and more blobs are certified. After a power cut the ledger lacks those commits.
The nodes notice, and the blobs get 503, with the advice to run `ledger rebuild`. In two runs of the check the coordinator instead said "database disk image is malformed", and never served again.
The same power cuts lose nothing if no sync has failed. It is a race: the script met it in its third to fifth round, in four runs of four. The rebuild was not tried.

**The promise.** Promise 1: a certified blob "survives a power cut". Rule 7: "A failed fsync is never retried as if it had worked". The promises assume that the ledger keeps what it has committed, but this ledger is the program's own, and its disk kept all that it had synced.

**Cause.** After a failed transaction, `Shared::sequence` (`ledger/src/sequencer.rs`) drops the writer's connection and every reader's. With none left, the next one makes SQLite recover its log: `strace` shows `ledger.db-shm` being truncated after each failed sync.
The rest is inferred. Linux goes on showing pages whose writing failed, so the recovery accepts the failed commit, and later ones go behind a hole that nothing writes again.
A checkpoint that happens to succeed in between hides it. In one run a copy of the files had 43 blobs before the power cut, and 38 after. How the database becomes malformed was not traced.

**Fix.** When a writer first has the lock, it writes the whole log over itself and syncs it, and adds nothing unless that succeeds. So whatever a recovery has accepted is on the disk.

A checkpoint that truncates the log was the first idea. It waits for every reader, so a backup would keep a coordinator from starting. And a power cut during it would replay the log up to the hole, over pages from beyond it, which may be how the database became malformed.
Keeping a connection open is not enough, since a restart recovers the log too.

**Cost.** A write of the log, usually under 4 MB, each time that a coordinator connects to SQLite.

**Test.** [sqlite-builds-on-a-commit-whose-sync-failed.py](../../tests/regression/disks/sqlite-builds-on-a-commit-whose-sync-failed.py), which CI runs. With the fix, 75 rounds lost nothing.
