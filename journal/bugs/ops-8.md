# ops-8: a retired node's secret keeps the name's new machine out, and may then take its place (open)

**Found by** an independent test of the operator's tools.

**It takes.** Somebody who has a retired node's secret, or just the old machine left on. The name is used again at another address.

**Trigger.** A node retires. A process with its secret goes on sending heartbeats, from anywhere. A new machine starts with that name, a new secret and another address.

**Seen.** The new machine waits for as long as the other runs: "another node called s0-0 is running at" the old address, where nothing runs. So the old secret doesn't end. `nodes` shows the name as retired and alive, as it would if the new one had joined. An operator who has started the new node and then runs `retire --undo`, as docs/guarantees.md says, gave the name to the stranger in 2 runs of 3.

**Cause.** crates/coordinator/src/duplicates.rs, `check_name`, lets any member that isn't dead defend its name, and `hear_retired` keeps a retired one alive.

**Why it is open.** No fix has been tried yet. Suggested, from reading: in `check_name`, let a caller with another secret in at once if the member has retired.

**Test.** `scripts/repros ops-8` runs [its script](../../repros/ops/a-retired-nodes-secret-keeps-its-successor-out.py), which is expected to show the bug.
