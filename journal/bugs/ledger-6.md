# ledger-6: DeleteBucket scanned every name under the lock

**How it showed.** On PostgreSQL all uploads stopped for seconds while a bucket that had been large was removed.

**Cause.** Asked for any one row of a range that its statistics call large, the planner scans the table, and all of it if the range is empty by now.
Asking whether a blob with very many names has any left got the same plan.

**Fix.** Transactions and readers run with `enable_seqscan` off, which covers every such statement. DeleteBucket also makes its search once without the
lock, since the first after a bucket was emptied has to visit every dead row.

**Test.** `no_decision_scans_the_names_whatever_the_statistics_say`.

**Cost.** One more statement in each transaction, and no more round trips.

**An independent check** read the catalog's other decisions for work that grows with the archive, and found only the list of buckets, which is read whole.
