# echo-2: after a rebuild, `undelete --since` beyond the grace brings back another value

**Fixed. Found by** an independent test of the fix of [guess-5](guess-5.md). That didn't cause it: the fix of [usage-4](usage-4.md) left it, and a807bacb has it too.

**How it shows.** A faulty job overwrites a master, and an editor saves a new cut after the grace period. The ledger is rebuilt. `undelete --since` a date before the job then replaces the new cut with the job's output, and exits with 0. Without the rebuild that date is refused. The new cut is kept, and `--undo` can bring it back.

**The promise.** [undelete.md](../../docs/undelete.md#which-version-comes-back): `--since` brings back the value that the key had then, or is refused.

**Cause.** After a rebuild the grace has a pause from the ledger's time 0, so that every grace begins anew. `hidden` in `crates/ledger/src/hidden_list.rs` then has an `oldest_ms` of 0, finds no event before that, and gives no `reach_seconds`.
But the hidden versions that had expired before the backup are gone. By reading, this lasts for one grace period after each rebuild.

The rebuild is only one way there. The reach was worked out from the present grace, so a grace that was made longer did the same.
And a rebuild replays the hiding of versions whose blobs have expired since the backup, which the listing left out in silence.

**Fix.** The ledger stores the time up to which it has forgotten versions, in the transaction that forgets them, and the reach never goes beyond that.
A rebuild also sets it, by the last event, since 0.2.0 doesn't. The rebuild's own time was tried first, but the wait for a rebuild would then put kept versions out of reach.
A hidden version whose blob is gone ends the reach of its page, and the command checks every page. A gateway that skips pages for a scoped token gives the least of their reaches, which was found by reading and has no test.

**Cost.** One small document, written with each batch that expires and read for each page. After a rebuild that didn't find a hidden version's blob, `--since` an earlier date is refused for any prefix that has its key.

A coordinator that opens a ledger of 0.2.0 [sets it too](../dropping-0.2.0.md), as it does for one of version 12 that has none.

**If 0.2.0's grace had been lengthened,** what it forgot by the shorter one is on no record. But versions are forgotten in order, so none has gone since the oldest that is left, nor since the last command about the grace.
The reach now ends at the earlier of those two. Only the last 20,000 events are searched for that command, since it is done in the transaction that opens the ledger. With more, it is taken to be just before them.
Refusing every date before the upgrade would have been simpler, but would also refuse in clusters that never changed their grace.

**Left.** A rebuild with no backup knows nothing of versions that were written over 30 days ago.

**Tests.** `an_upgrade_knows_that_0_2_0_has_forgotten_what_was_beyond_the_grace`, `and_what_was_beyond_a_grace_that_it_had_lengthened`, `neither_a_longer_grace_nor_a_rebuild_puts_a_forgotten_date_back_within_reach`, and [after-a-rebuild-undelete-since-brings-back-another-value.py](../../tests/regression/versions/after-a-rebuild-undelete-since-brings-back-another-value.py).
