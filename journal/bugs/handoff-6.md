# handoff-6: a full fleet is doubled, as `status` advises, and still refuses every upload (open)

**Found by** an independent test of changes of fleet.

**It takes.** Plain use, in a fleet with only n/f failure domains, which is the documented least.

**Trigger.** Ten machines with one node each, filled until uploads are refused. Add two nodes to each of five machines, and advance.

**Seen.** The change finishes. With 40% of the capacity in use every upload still gets 503, and `status` repeats "Add nodes and advance the epoch". Neither it nor `epoch plan` says that the nodes must go in other domains.

**Cause.** crates/protocol/src/planner/mod.rs, `plan`, holds each domain to f unless a node would pass 90%, so each of the ten keeps exactly f. But uploads stop at 80%, so the fleet can never grow into the state in which the planner would relieve it. It is the same gap as in handoff-3.

**The same mistake.** The advice in crates/coordinator/src/space.rs, `warnings`, and in the 503, which name no domain.

**Why it is open.** No fix has been tried yet. Suggested, from reading: have `epoch plan` and `status` say when the planned committee would still be over 80%, and which domains need the room.

**Test.** `scripts/repros handoff-6` runs [its script](../../repros/handoff/doubling-a-full-fleet-does-not-get-it-out.py), which is expected to show the bug.
