# handoff-2: a leaver that freezes on and off makes the change late, and `status` blames its healthy successor (open)

**Found by** an independent test of changes of fleet.

**It takes.** One ordinary fault: a leaver with half of f shards that stalls for 3 s at a time, as a machine that is swapping or dying does.

**Trigger.** 20 nodes, default n, f and dead-after. Replace one. Send the leaver SIGSTOP for 3 s and SIGCONT for 0.3 s, in turn.

**Seen.** 146 s against a bound of 94 s; on the grid 109 s against 70. Nothing is rebuilt. `status` says "The change to epoch 2 is late. It is waiting for new", shows no fault on the leaver, and docs/operating.md then has the operator look at the successor's disk and retire it. If the same leaver is frozen for good, or for 6 s at a time, its shards are rebuilt and the change takes 28 s.

**Cause.** crates/node/src/heal/progress.rs, `Progress::note`, and strategy.rs, `next` (`doubt_copies: stalled > COPY_TIMEOUT`). Any sliver that arrives resets the stall, and nothing compares a copy's speed with the repair rate or the time left. So a source that trickles is never given up for a rebuild. crates/coordinator/src/warnings.rs, `late_change`, names only holders.

**The same mistake.** A leaver with a slow disk or link, which is a common reason to retire one. `Fleet::disk_rate` (fleet/space.rs) leaves the slowest f shards out of the bound because "a change can finish without f shards", but their successors still wait for them.

**Why it is open.** No fix has been tried yet. Suggested, from reading: rebuild when a previous holder has for some time delivered too little to keep the bound, and have `status` name that holder.

**Test.** `scripts/repros handoff-2` runs [its script](../../repros/handoff/leaver-that-freezes-on-and-off-makes-the-change-late.py), which is expected to show the bug.
