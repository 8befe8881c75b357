# guess-5: after an outage, `undelete` refuses a date within the grace period

**Found by** an independent test of the fixes to `undelete` and the mirror. **Fixed.** It came with the fix of [usage-4](usage-4.md); a807bacb refuses no date.

**How it showed.** A job overwrote a master twice, and then the cluster was down. `undelete --since` a date just before the job said that its grace period was over, and exited with 1. The master was still kept. The `--since` that it advised was later than the job.

**The promise.** [undelete.md](../../docs/undelete.md#limits): the grace period stands still while no gateway runs.

**Cause.** `hidden` in `crates/ledger/src/hidden_list.rs` gives `reach_seconds` by the ledger's clock, which stands still in an outage. `Since::within_reach_of` in `crates/shardtide/src/undelete.rs` subtracts that from the date.

**Fix.** The reach ends at the date of the bucket's newest event whose grace is over by the ledger's clock. A bucket that is older than the 400 days of events, and has no such event, reaches that far.

**Cost.** One lookup in an index for each page of hidden versions, and about 35 after an outage.

**Tests.** `an_outage_puts_no_date_out_of_undeletes_reach`, and [the script](../../tests/regression/versions/after-an-outage-undelete-refuses-a-date-within-the-grace.py).
