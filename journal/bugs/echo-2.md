# echo-2: after a rebuild, `undelete --since` beyond the grace brings back another value

**Found by** an independent test of the fix of [guess-5](guess-5.md). That didn't cause it: the fix of [usage-4](usage-4.md) left it, and a807bacb has it too.

**How it shows.** A faulty job overwrites a master, and an editor saves a new cut after the grace period. The ledger is rebuilt. `undelete --since` a date before the job then replaces the new cut with the job's output, and exits with 0. Without the rebuild that date is refused. The new cut is kept, and `--undo` can bring it back.

**The promise.** [undelete.md](../../docs/undelete.md#which-version-comes-back): `--since` brings back the value that the key had then, or is refused.

**Cause.** After a rebuild the grace has a pause from the ledger's time 0, so that every grace begins anew. `hidden` in `crates/ledger/src/hidden_list.rs` then has an `oldest_ms` of 0, finds no event before that, and gives no `reach_seconds`.
But the hidden versions that had expired before the backup are gone. By reading, this lasts for one grace period after each rebuild.

**Script.** [after-a-rebuild-undelete-since-brings-back-another-value.py](../../tests/regression/versions/after-a-rebuild-undelete-since-brings-back-another-value.py).
