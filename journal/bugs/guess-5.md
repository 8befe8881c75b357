# guess-5: after an outage, `undelete` refuses a date within the grace period

**Found by** an independent test of the fixes to `undelete` and the mirror. It is open. It came with the fix of [usage-4](usage-4.md); a807bacb refuses no date.

**How it showed.** A job overwrote a master twice, and then the cluster was down. `undelete --since` a date just before the job said that its grace period was over, and exited with 1. The master was still kept. The `--since` that it advised was later than the job.

**The promise.** [undelete.md](../../docs/undelete.md#limits): the grace period stands still while no gateway runs.

**Cause.** `hidden` in `crates/ledger/src/hidden_list.rs` gives `reach_seconds` by the ledger's clock, which stands still in an outage. `Since::within_reach_of` in `crates/shardtide/src/undelete.rs` subtracts that from the date.

**Suggested fix.** Add the time for which the ledger's clock has stood still, or go by the date of the newest edit that has been forgotten.

**Test.** [The script](../../tests/regression/versions/after-an-outage-undelete-refuses-a-date-within-the-grace.py).
