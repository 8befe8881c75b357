# leads-5: `fsck` passed a rotten released copy that a change gave back during the job

**Found by** an independent test of earlier tests' leads.

**How it showed.** A retired node has rot in its released copy. `retire --undo` and a switch give it the slices back, in the job's last round of scrubbing. By reading, any time in the checking phase does too, and for a node that has finished its scrub any time after that. "10 blobs checked: 0 degraded", exit 0, with no rot found. A second job, at once, finds 16 rotten slivers.

**Cause,** as the code then was. fsck/worker.rs, `gather`, believes an answer from memory of any node that isn't in `unchecked_nodes`, even about slices that it never scrubbed. `scrub` never asks a node in `done` again.

**Fix.** That of [slivers-5](slivers-5.md): a slice that has had no pass in this job is read when the job asks about it.

**Test.** `a_node_answers_from_memory_only_for_what_it_has_read_in_the_job`, and `scripts/repros leads-5`.

**Cost.** None more.
