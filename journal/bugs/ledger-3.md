# ledger-3: deleting many blobs held the lock for 64 round trips

**How it showed.** A week after a large `rm`, uploads stalled for 10 s. With every coordinator 90 ms from the ledger, no reconcile pass ever committed.

**Cause.** Each blob of a pass took two round trips under the lock, and a pass that timed out was tried again at the same size.

**Fix.** [Deleting](../../crates/coordinator/src/retention.rs) has its own loop and transactions. A pass takes one round trip of its own, however many blobs
it has, and then leaves the lock alone for twice as long as it took. After a failure it does a quarter as much, and so does the sequencer's next group.

The other decisions that made a round trip for each of many things now make one: expiring uploads, ending sessions (one to a pass), dropping abandoned
uploads (now bounded by their stripes, and not their number), replacing a part, and looking up a blob whose stripes are shared after a rebuild.

**Test.** `a_coordinator_far_from_the_ledger_deletes_a_backlog`.

**Cost.** Nothing of its own. But with every coordinator 90 ms from the primary the repro still fails its limit of 1.5 s: the longest upload takes 1.9 s, none is refused, and the backlog clears.
There an upload now takes 1.1 s with nothing to delete, where it took 0.56. That is probably the transaction that [recovery-11](recovery-11.md) adds; it wasn't traced. **What remains:** one blob is still deleted in one transaction, which for the largest takes over a second.

Neither breaks a promise. Coordinators 90 ms away are three times as far as is allowed, and a second's wait for the lock is well within the 10 s that a request may stall.

**An independent check** ran all three coordinators 90 ms from the ledger, which is three times what is allowed. The backlog went in 5 s and no upload was
refused. But there the coordinators' ordinary transactions nearly fill the lock: an upload takes 1 s with nothing to delete, and one took 2.7 s meanwhile.
