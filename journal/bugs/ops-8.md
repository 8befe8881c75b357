# ops-8: a retired node's secret kept its name's new machine out

**Found by** an independent test of the operator's tools.

**It takes.** Somebody who has a retired node's secret, or just the old machine left on. The name is used again at another address.

**Trigger.** A node retires. A process with its secret goes on sending heartbeats, from anywhere. A new machine starts with that name, a new secret and another address.

**Seen.** The new machine waits for as long as the other runs: "another node called s0-0 is running at" the old address, where nothing runs. So the old secret doesn't end. `nodes` shows the name as retired and alive, as it would if the new one had joined. An operator who has started the new node and then runs `retire --undo`, as docs/guarantees.md says, gave the name to the stranger in 2 runs of 3.

**Cause.** crates/coordinator/src/duplicates.rs, `check_name`, lets any member that isn't dead defend its name, and `hear_retired` keeps a retired one alive.

**Fix.** A retired node that has a secret of its own defends its name against no other secret. The newcomer's join ends that secret, so the two can't take turns. A newcomer with the join secret must have an empty data directory for this, or it might be an earlier machine of that name.

**Test.** `a_retired_nodes_secret_keeps_no_successor_out_and_ends_when_one_joins`. `scripts/repros ops-8` runs the script that first showed it.

**Cost.** None.
