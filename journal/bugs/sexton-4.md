# sexton-4: a backup from between two rebuilds loses what the second found

Lost. **Open. Found by** an independent test of the fixes of [porter-1](porter-1.md) to [porter-3](porter-3.md). They didn't cause it.

**How it shows.** The removal of a delete marker is never confirmed, and one rebuild misses it. The ledger is backed up. A second rebuild finds the removal, so the master is back, and `put --to` finds its file saved. After a third rebuild, from that backup, the key gets 404, and nothing is said. The master is still there, under its marker. From an older backup the key has it.

**The promise.** [Promise 23](../../docs/guarantees.md#the-ledger): with a backup from the last 30 days, a rebuild recovers every change that was acknowledged.

**Cause,** by reading. A rebuild collects and replays only the rows after its backup's last vouched one. A row that was found late keeps its old ID, which is before that, though the backup lacks it.

**Fix.** None yet. The rebuild that finds such rows could list them after that point, and a later one fetch those too. A backup after each rebuild avoids it.

**Test.** [The script](../../tests/regression/rebuild/a-backup-from-between-two-rebuilds-loses-what-the-second-found.py).
