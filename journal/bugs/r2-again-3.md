# r2-again-3: polls of a lock file get its holder's renewals refused

**Found by** an independent test of the order of edits, on f0fe6601. It came with the fixes of the order of edits: a807bacb doesn't have it.

**How it shows.** Two workers have one token. One holds a lock file, and renews it with `If-Match`. Its clock is 30 s slow, though 5 s is enough. The other polls with `If-None-Match` and a body of the same size, and gets 412. Every renewal gets 503 for as long as the polls go on, though nobody else changes the key. The known limit of a shared token took a like write that was decided by the ledger.

**The promise.** A write that is refused is no edit of its key, and those who poll a lock file must not starve its holder.

**Cause.** `EditNotes::note_refusal` (`coordinator/src/edit_notes.rs`) notes each poll as a like request. `Alike::may_have_retried` then takes the renewal for a late try of the poll, though their conditions differ, and an SDK's IDs would.

**Fix.** A gateway's refusal for a condition is noted only among the writes that have that condition. A conditional write reads that note too.

**Test.** `test_a_poll_is_taken_for_the_retry_only_of_a_write_with_its_condition`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [polls-of-a-lock-file-get-its-holders-renewals-refused.py](../../tests/regression/retries/polls-of-a-lock-file-get-its-holders-renewals-refused.py).

**Cost.** One more prefetched read for a conditional write.
