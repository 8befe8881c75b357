# long-query: one long query slows every upload

Slow. **Found by** an independent test at the archive's size.

**How it showed.** With a snapshot open for five minutes, forgetting old answers took 125 ms in place of 7, five times a second and under the ledger's lock. A certificate's p99 went from 84 ms to 394.

**Cause.** The deletion began at the head of its index, and had to visit every dead row that the snapshot could still see.

**Fix.** The oldest live row is found without the lock, with the other queues' heads in `expiry.rs`, and the deletion begins there.

**Test.** `old_answers_are_forgotten_without_a_visit_to_those_that_a_long_query_can_still_see`, which counts the index's entries that the transaction visits.
