# same-checkpoints: nodes that were given `--disk-kind` all wrote their checkpoints at once

Broken promise. It was reported as disks-4. In 0.3.0. **Found by** an independent test.

**How it showed.** Ten nodes with the flag made theirs between uploads 4,050 and 4,100. Without it they were spread from 3,200 to 5,050.

**Cause.** Only limits that had been detected were staggered, and only one of the four that make a checkpoint due.

**Fix.** Those of the flag are too, and all four vary. The tail has only three segments, so their size varies instead, from 81% to 100%.

**Test.** `nodes_differ_in_every_limit_that_makes_a_checkpoint_due`. No test in CI covers the flag itself.

**Cost.** A tenth more segments, on average.
