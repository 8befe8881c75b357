# words-5: `fsck --nodes` of a leaver checks nothing, and exits with 0 even if its disk is dead (open)

**Found by** an independent test of the promises' wording.

**It takes.** The weekly change for the empty check, and one failed disk for the false pass.

**Trigger.** Retire a node, and begin a slow change. It has the only copy of its 100 shards. Fail its reads, and run `fsck --nodes n0`.

**Seen.** "0 blobs checked: 0 degraded, 0 unreadable. Nodes that could not be checked: n0.", and exit 0. With `--json` the second sentence is missing too. Before the switch the same command finds 5 degraded blobs, and exits with 1.

**Cause.** crates/coordinator/src/fsck/worker.rs, `next_page`, takes only the volumes of which the node is the *holder*, and damage.rs, `VolumeDamage::new`, blames only holders. The leaver is made to scrub its whole disk, and the result is not used. crates/shardtide/src/fsck.rs doesn't look at `unchecked_nodes` for its exit code.

**The same mistake.** By reading, a job that spans a switch stops checking the slices that have moved, and still passes. In a large fleet that also goes for any node that stays and hands some slices on.

**Why it is open.** No fix has been tried yet. Suggested, from reading: cover `Assignment::nodes()`, and count a previous holder's gaps while its successor is unready. Fail if a node in the scope could not be checked.

**Test.** `scripts/repros words-5` runs [its script](../../repros/words/fsck-of-a-leaver-checks-nothing-and-passes.py), which is expected to show the bug.
