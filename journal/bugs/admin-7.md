# admin-7: a name's new machine that has the join secret doesn't end the old machine's secret, and `retire --undo` revives it (open)

**Found by** an independent test of the operator's tools.

**It takes.** A slip, and somebody who has a retired machine's secret. `scripts/fleet up` falls back to the join secret by itself, on a machine that has it and lacks the node's own.

**Seen.** While the new machine is off, a stranger with the old secret joins from another address, and is sent 512 KB of slivers of a blob that was saved after the old machine had left.

**Cause.** crates/protocol/src/fleet/roll.rs, `note_secret`, keeps `member.serial` when a node joins with the join secret, and `roll` lists it as working. So by the code it can read slivers while the new machine runs, too.

**Why it is open.** No fix has been tried yet. Suggested, from reading: end the serial if a retired member's name joins with the join secret, or leave it out of `working` while `uses_own_secret` is false.

**Test.** `scripts/repros admin-7` runs [its script](../../repros/admin/a-machine-with-the-join-secret-revives-its-names-old-secret.py), which is expected to show the bug.
