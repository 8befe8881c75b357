# slivers-6: `fsck` passes a node that restarts during the job, without the rest of its disk being read (open)

**Found by** an independent test of the store.

**It takes.** One restart, and a race whose window is a node's first heartbeat.

**Trigger.** A node has rot near the end of its data. It is restarted with SIGTERM when `fsck` has read under a third of it. Its link to the coordinator has a delay of 120 ms each way, which widens the window; a slow ledger would too.

**Seen.** "120 blobs checked: 0 degraded, 0 unreadable", exit 0, with no rotten sliver found. A second `fsck` found 22 degraded blobs.

**Cause.** Between its join and its first heartbeat's answer a node has a commit number (`Node::join` sets it) and no assignments. If the job's `Scrub` call comes then, `Runner::turn` (crates/node/src/scrub/runner.rs) finds no duties, and `rest` publishes `scrubbed().unwrap_or(known)`: "everything has been read since `known`". The job marks the node done for good. It calls a restarting node every 200 ms for up to an eighth of the job's age, and every 5 s after that. So the chance is about the first heartbeat's time over that period.

**Why it is open.** No fix has been tried yet. Suggested, from reading: have `turn` wait until `state.asked` is set, as `trusts_roots` does.

**Test.** `scripts/repros slivers-6` runs [its script](../../repros/slivers/fsck-passes-a-rotten-node-that-restarts.py), which is expected to show the bug.
