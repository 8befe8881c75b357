# rights-12: reads that a gateway's full disk has cost leave no `GAP`

Wrong. **Open.** An independent test found it in 0.3.0. It is also known as limits-3.

**How it shows.** A gateway that can't reach the ledger serves a read while its disk is full, and another once there is room. After a restart `reads` lacks the first, and shows no gap.
If the disk was full at a gateway's very first read, it never keeps reads on it again. A crash at any later time then loses those that are unsaved, also with no gap.

**Cause.** The batch was only in memory, and a missing batch is noticed only before the oldest file (gateway/src/reads/recorder.rs). `take_over` (spool.rs) is tried once in a process's life.

**A fix, untried.** Mark a loss whenever a batch follows one that is in neither a file nor the ledger. Try `take_over` at every batch, and write out what is in memory.

**Test.** [A script](../../tests/regression/events/reads-that-a-full-disk-has-cost-leave-no-gap.py), which CI leaves out, since it takes over a minute. [Another](../../tests/regression/events/a-disk-that-was-once-full-ends-the-record-of-reads-on-it.py), which CI leaves out, since it takes over a minute.
