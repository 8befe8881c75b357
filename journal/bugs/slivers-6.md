# slivers-6: `fsck` passed a node that restarted during the job, without the rest of its disk being read

**Found by** an independent test of the store.

**How it showed.** A node has rot near the end of its data. It is restarted with SIGTERM when `fsck` has read under a third of it. Its link to the coordinator has a delay of 120 ms each way, which widens the window; a slow ledger would too. "120 blobs checked: 0 degraded, 0 unreadable", exit 0, with no rotten sliver found. A second `fsck` found 22 degraded blobs.

**Cause,** as the code then was. Between its join and its first heartbeat's answer a node has a commit number (`Node::join` sets it) and no assignments. If the job's `Scrub` call comes then, `Runner::turn` (crates/node/src/scrub/runner.rs) finds no duties, and `rest` publishes `scrubbed().unwrap_or(known)`: "everything has been read since `known`". The job marks the node done for good. It calls a restarting node every 200 ms for up to an eighth of the job's age, and every 5 s after that. So the chance is about the first heartbeat's time over that period.

**Fix.** That of [slivers-5](slivers-5.md): the node reads whatever no pass has verified. The scrub also waits for the first heartbeat's answer.

**Test.** `a_node_answers_from_memory_only_for_what_it_has_read_in_the_job`, and `scripts/repros slivers-6`.

**Cost.** None more.
