# sexton-4: a backup from between two rebuilds loses what the second found

Lost. **Found by** an independent test of the fixes of [porter-1](porter-1.md) to [porter-3](porter-3.md). They didn't cause it.

**How it shows.** The removal of a delete marker is never confirmed, and one rebuild misses it. The ledger is backed up. A second rebuild finds the removal, so the master is back, and `put --to` finds its file saved. After a third rebuild, from that backup, the key gets 404, and nothing is said. The master is still there, under its marker. From an older backup the key has it.

**The promise.** [Promise 23](../../docs/guarantees.md#the-ledger): with a backup from the last 30 days, a rebuild recovers every change that was acknowledged.

**Cause.** A rebuild collects and replays only the rows after its backup's last vouched one. A row that was found late keeps its old ID, which is before that, though the backup lacks it.

**Fix.** The rebuild that found them has listed them in `Row::found_late`, which is after that point. If the backup lacks such rows, the rebuild moves its last vouched row back to before them, and collects again. It is then like any backup that the nodes had yet to vouch for, so the merge needs no new case.

**Test.** `a_backup_from_between_the_two_rebuilds_gets_what_the_second_found`, half the seeds of `after_any_such_edits_a_later_rebuild_gives_what_was_served`, and [the script](../../tests/regression/rebuild/a-backup-from-between-two-rebuilds-loses-what-the-second-found.py).

**Cost.** Such a rebuild reads the record twice. If the rows that it goes back over have a gap, it meets that gap again, and needs `--abandon-edits` as an older backup would.

**Not covered,** by reading. A stale copy's row that no rebuild has missed is not listed. A backup of the other copy lacks it too, if that was taken before the first rebuild and has later rows that are vouched for.
