# admin-7: a name's new machine that had the join secret didn't end the old machine's secret

**Found by** an independent test of the operator's tools.

**It takes.** A slip, and somebody who has a retired machine's secret. `scripts/fleet up` falls back to the join secret by itself, on a machine that has it and lacks the node's own.

**Seen.** While the new machine is off, a stranger with the old secret joins from another address, and is sent 512 KB of slivers of a blob that was saved after the old machine had left.

**Cause.** crates/protocol/src/fleet/roll.rs, `note_secret`, keeps `member.serial` when a node joins with the join secret, and `roll` lists it as working. So by the code it can read slivers while the new machine runs, too.

**Fix.** A join with the join secret ends the name's own secret if its node has retired, or is leaving and had another data directory. A working node that falls back to the join secret for a while keeps its own.

**Test.** `a_retired_nodes_secret_keeps_no_successor_out_and_ends_when_one_joins`. `scripts/repros admin-7` runs the script that first showed it.

**Cost.** Such a node needs a new secret, to go back to one of its own.
