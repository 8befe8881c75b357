# false-alarm: the log called stripes lost that were not

**How it showed.** `too few nodes have these stripes to repair them`, as an error, from a node that had just restarted or been cut off. Its repair ended 1.6 s later, and nothing was lost.

**Cause.** It was logged with a pass's first verdict, which goes by the nodes that are up and by the live set that the node had then. Which of those misled it wasn't traced.

**Fix.** The verdict is logged as information. [The error](../../crates/node/src/heal/loss_log.rs) comes once heartbeats that name the stripe have been answered for 10 s.

**Test.** `a_loss_is_an_error_only_once_it_has_stood_and_only_once`. It tests the new rule alone: the false alarm itself was not staged.

**Cost.** A true alarm is 10 s later in the log. `status` is as prompt as it was.

**An independent check** found that only a node's first lost stripe was watched. So a second loss was never logged while the first stood, and a verdict that came and went hid one that stood. Each named stripe is now
timed by itself (`one_loss_hides_no_other`). `status` advised deleting a blob on the same early verdicts, and [no longer does](called-lost.md).
