# handoff-5: a healthy machine that takes a retired name is called sick, and the next change leaves it out (open)

**Found by** an independent test of changes of fleet.

**It takes.** Plain use: the steps of docs/deploying.md, with the advance straight after the undo.

**Trigger.** Retire three nodes. Start new machines under their names, with new secrets. After 130 s run `retire --undo` and `epoch advance`.

**Seen.** `nodes` says "repair makes no progress" of all three, and `status` says "Repair gets nowhere on node-0, node-1, node-2. Check that other nodes can be called." The change gives them nothing, so they wait a whole epoch. It is the same for a retired node that has merely restarted.

**Cause.** crates/node/src/heal/stall.rs. `Stall` begins as set, and `can_call_peers` clears it only after `GetRoster`, which a retired name's secret may not call. `hear_retired` (crates/coordinator/src/callers.rs) passes `stalled` on, and after two minutes that is a diagnosis.

**Why it is open.** No fix has been tried yet. Suggested, from reading: drop `stalled` in `hear_retired`.

**Test.** `scripts/repros handoff-5` runs [its script](../../repros/handoff/replacement-machine-is-called-sick-and-left-out.py), which is expected to show the bug.
