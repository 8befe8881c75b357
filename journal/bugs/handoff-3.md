# handoff-3: `retire` and `epoch plan` accept, without a word, a change that stops all uploads (open)

**Found by** an independent test of changes of fleet.

**It takes.** Plain use.

**Trigger.** 20 healthy nodes, just under 70% full, so `status` has no warning. Retire three, look at the plan, and advance. From 72% full, the weekly 10% is enough.

**Seen.** All three commands exit 0, and none mentions space or uploads. Part of the way through the change every upload gets 503, "the fleet is 83% full", and that lasts after it has finished. The way out is another whole change, which at full size takes days.

**Cause.** The planner accepts any plan up to 90% (`USABLE`, crates/protocol/src/planner/mod.rs), but uploads stop at 80% (`Fleet::REFUSE_UPLOADS_AT`). `Fleet::plan_to_fit` (fleet/space.rs) does find out that the plan passes 80%, by `overfills`, but only plans again by measured sizes, and tells nobody. `may_retire` (crates/coordinator/src/operators.rs) asks only whether a plan exists.

**The same mistake.** The scheduled change, and `status`'s rehearsal of it (warnings.rs, `rehearse`), which has no warning for this either.

**Why it is open.** No fix has been tried yet. Suggested, from reading: work out the fill of the planned committee. Refuse a retirement of healthy nodes that takes it past 80%, unless forced, and show it in `epoch plan`.

**Test.** `scripts/repros handoff-3` runs [its script](../../repros/handoff/accepted-retirement-stops-all-uploads.py), which is expected to show the bug.
