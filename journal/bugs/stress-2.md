# stress-2: one busy bystander made a change late

**Found by** an independent test of overload.

**How it showed.** A node that neither left nor joined shared its core with 96 busy threads. The change took 38 s of 28, or gave up on the sound successor. The warning did not name the busy node.

**Cause.** That of [stripes-1](stripes-1.md). The node's heartbeats came in time, while its threads for repair hardly ran.

**Fix.** Repair [goes round it](../slow-helpers.md), as a helper and as a survivor. Heartbeats carry the peers that a node has found slow, on either code, and the warning about a late change names them.

**Tests.** `a_helper_with_a_busy_processor_makes_no_successor_late`, `a_change_that_is_late_for_slow_helpers_names_them`, and `scripts/repros stress-2`.

**Cost.** A new call, `GetLatePeers`, and a new field in heartbeats. Until the upgrade to version 12 has finished, sums still wait for a slow helper.
