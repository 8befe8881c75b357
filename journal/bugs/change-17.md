# change-17: after the repair rate was lowered, one read of the scrub held up repair for minutes

**How it showed.** On starved processors `the_data_outlives_every_original_node` now and then copied nothing for a minute or two after it had set the rate to 20 kB/s. It was caught once, about a minute
after the nodes had started, which is when they all begin to scrub. That this was the cause is inferred, and not proved. Leavers that miss a successor's first query also delay copying, by 45 s in a trial, since the pass rebuilds instead.

**Cause.** The scrub sizes a read by the rate, and pays afterwards, at the head of the queue that repair waits in. 2 MiB chosen at 50 MB/s take 105 s to pay at 20 kB/s.

**Fix.** It pays in pieces, and lets others through between them.

**Test.** `a_share_that_is_paid_after_the_rate_has_fallen_holds_up_nobody`.

**Cost.** Nothing.
