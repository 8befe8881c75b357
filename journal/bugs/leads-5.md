# leads-5: `fsck` passes a rotten released copy that a change gives back during the job (open)

**Found by** an independent test of earlier tests' leads.

**Trigger.** A retired node has rot in its released copy. `retire --undo` and a switch give it the slices back, in the job's last round of scrubbing. By reading, any time in the checking phase does too, and for a node that has finished its scrub any time after that.

**Seen.** "10 blobs checked: 0 degraded", exit 0, with no rot found. A second job, at once, finds 16 rotten slivers.

**Cause.** fsck/worker.rs, `gather`, believes an answer from memory of any node that isn't in `unchecked_nodes`, even about slices that it never scrubbed. `scrub` never asks a node in `done` again.

**Why it is open.** No fix has been tried yet. Suggested, from reading: go back to scrubbing, with `done` empty, when the epoch changes. Or have `Check` carry `since`, and the node call a slice incomplete unless it was scrubbed since.

**Test.** `scripts/repros leads-5` runs [its script](../../repros/leads/fsck-passes-a-rotten-released-copy-that-comes-back.py), which is expected to show the bug.
