# words-5: `fsck --nodes` of a leaver checked nothing, and exited with 0 even if its disk was dead

**Found by** an independent test of the promises' wording.

**How it showed.** Retire a node, and begin a slow change. It has the only copy of its 100 shards. Fail its reads, and run `fsck --nodes n0`. "0 blobs checked: 0 degraded, 0 unreadable. Nodes that could not be checked: n0.", and exit 0. With `--json` the second sentence is missing too. Before the switch the same command finds 5 degraded blobs, and exits with 1.

**Cause,** as the code then was. crates/coordinator/src/fsck/worker.rs, `next_page`, takes only the volumes of which the node is the *holder*, and damage.rs, `VolumeDamage::new`, blames only holders. The leaver is made to scrub its whole disk, and the result is not used. crates/shardtide/src/fsck.rs doesn't look at `unchecked_nodes` for its exit code.

**The same mistake.** By reading, a job that spans a switch stops checking the slices that have moved, and still passes. In a large fleet that also goes for any node that stays and hands some slices on.

**Fix.** The scope has the slices that a node keeps for a successor. It is blamed for what it lacks of its own stripes while the successor lacks them too. A job with a node that could not be checked fails, whatever it has found.

**Test.** `a_leaver_is_checked_for_what_it_has_yet_to_hand_over`, `a_previous_holder_answers_for_what_its_successor_still_needs_from_it`, and `scripts/repros words-5`.

**Cost.** `fsck` exits with 1 while a previous holder is away.
