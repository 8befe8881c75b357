# keeper-1: a rebuild that resumed without a retired node replayed its expired edits

**Found by** an independent test of the operator's tools.

**Seen.** As in [manual-2](manual-2.md): an overwritten key served its draft, and a deleted one was back. The node that had those rows failed while they were being collected, and was left out of the next run.

**Cause.** Rows are stored as they come, and judged at the end. The next run judged only those of its own nodes, and replayed all that were stored.

**Fix.** A run that has yet to check the record first drops the stored rows. One that only looks whether there are more stores none.

**Test.** `a_run_that_resumes_replays_no_row_that_it_has_not_judged`, and `scripts/repros keeper-1`.

**Cost.** A resumed run that finds more rows reads the record twice.
