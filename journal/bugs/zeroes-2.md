# zeroes-2: on the grid a successor that can reach half of its peers could still make a short change late

**Found by** an independent test of the fix of [half-cut-off](half-cut-off.md). It is older than that fix.

**How it shows.** Of ten nodes two leave. The successor can call neither, nor five that stay. The change takes 19 to 21 s and finishes without it, where the bound was 13.1 s (`--dead-after 3s`) or 16.1 (6 s).
With the default of 10 s it only just fitted. One of about 45 random cuts showed it. No data is at risk.

**Cause,** from the logs and the code. Each volume's first pass meets only one of the silent survivors, which leaves it within f, and what a pass has met is not shared with the others.
So the successor says that it has failed only after five silences in a row, when it has asked everyone. By reading, a decoder that gives no answer isn't counted either.

**Fix.** When any peer falls silent while a node is healing in a change, the node [sends an `Echo`](../../crates/node/src/heal/reach.rs) to 32 nodes of one of its volumes. If two have not answered in a second,
it sends one to all the rest. It has failed if over f shards are then out of its reach. So it knows after two timeouts, whatever its passes meet. A refused connection is no silence, so a crashed process starts no check.

**Cost.** 32 calls after a silence, at most every 10 s, and a call to each of a volume's nodes if several are silent.

**The sample could miss,** in a volume of many more than 32 nodes: one time in eight if 11% were cut off. So in the last 30 s before the bound, the node also probes all of the volume's nodes as soon as two are down, unless both are leavers.
A partition can delay repair only by silences that it meets, so that takes at most one timeout more. With more time left, repair's own query of everyone finds out in time, and once the change is late, a thousand dials would only make it later.

**Tests.** `in_a_short_change_two_silent_holders_are_counted_whatever_the_sample_has`, `every_silent_node_is_found_at_once_and_a_sound_volume_is_only_sampled`, and `scripts/repros zeroes-2`, which showed the bug in six runs of eight.
The test that was expected to fail wanted passes to add their silences up. That was not built: in a change of days, nodes that were each silent once would add up too.
