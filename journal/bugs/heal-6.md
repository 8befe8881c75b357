# heal-6: `epoch advance --supersede` leaves over f shards on dead nodes, exits with 0, and `status` advises it again (open)

**Found by** an independent test of the core.

**Trigger.** Two of ten nodes are being replaced, and both successors die.

**Seen.** The plan moves 0 slices, with no warning. The command says "The change to epoch 3 has begun". Uploads get 503, and `status` gives the same advice. `retire --undo` and another advance mend it, and nothing suggests that.

**Cause.** fleet/change.rs, `plan_from`, falls back to keeping failed nodes, and `Forecast` doesn't say so. coordinator/src/warnings.rs, `Rehearsal::warning`, which has "There is no room to replace", is silent while a change runs.

**Why it is open.** No fix has been tried yet. Suggested, from reading: put that warning in `Forecast`, give it during a blocked change too, and name the leavers whose retirement could be undone.

**Test.** `scripts/repros heal-6` runs [its script](../../repros/heal/supersede-keeps-dead-newcomers-and-says-nothing.py), which is expected to show the bug.
