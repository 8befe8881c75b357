# words-7: `/readyz` says ready while every upload is refused (open)

**Found by** an independent test of the promises' wording.

**It takes.** Over f shards on dead disks, or on nodes that run and haven't joined.

**Trigger.** (a) Two disks of ten fail every read and every write. (b) Two nodes of ten are restarted, and can't reach a coordinator.

**Seen.** (a) `/readyz` is 503 for a few seconds, while the fault is `write_errors`. Once a read has failed too it goes back to 200, and stays so. (b) It is 200 throughout. In both, every upload gets 503.

**Cause.** crates/client/src/readiness.rs. (a) `judge` counts `WriteErrors` and `Full`, but a node has only its worst fault, and `ReadErrors` hides both (`Record::diagnose`). (b) `check_nodes` throws the probe's answer away and goes by the link alone, while `Node::put` refuses until the node has joined.

**The same mistake.** By reading, `Silent`, `CrashLoop` and `Unreachable` hide a full or unwritable disk in the same way. `/readyz/reads` was 200 with three dead disks, while reads failed.

**Why it is open.** No fix has been tried yet. Suggested, from reading: have the probe's answer say whether the node would take a put and serve a read, and judge by that.

**Test.** `scripts/repros words-7` runs [its script](../../repros/words/readyz-says-ready-while-nodes-that-have-not-joined-refuse-every-upload.py), which is expected to show the bug.
