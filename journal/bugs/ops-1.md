# ops-1: the first `local up` deleted blobs that it had certified

**Found by** an independent test of the operator's tools.

**Seen.** Interrupted, or failing, after its cluster had a committee, it removed the directory.

**Cause.** It discarded any new cluster that it had not finished greeting.

**Fix.** `local.json` notes that a committee is about to be asked for. From then on a failure only stops the processes.

**Test.** `a_first_local_up_that_is_interrupted_keeps_what_it_has_certified`.

**Cost.** None.

**Since.** That test hung once. A signal that came just as the cluster was up went to the start, which had ended, and not to the wait that follows. `local up` now listens from before the start.
