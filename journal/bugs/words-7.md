# words-7: `/readyz` said ready while every upload was refused

**Found by** an independent test of the promises' wording.

**How it showed.** (a) Two disks of ten fail every read and every write. (b) Two nodes of ten are restarted, and can't reach a coordinator. (a) `/readyz` is 503 for a few seconds, while the fault is `write_errors`. Once a read has failed too it goes back to 200, and stays so. (b) It is 200 throughout. In both, every upload gets 503.

**Cause,** as the code then was. crates/client/src/readiness.rs. (a) `judge` counts `WriteErrors` and `Full`, but a node has only its worst fault, and `ReadErrors` hides both (`Record::diagnose`). (b) `check_nodes` throws the probe's answer away and goes by the link alone, while `Node::put` refuses until the node has joined.

**The same mistake.** By reading, `Silent`, `CrashLoop` and `Unreachable` hide a full or unwritable disk in the same way. `/readyz/reads` was 200 with three dead disks, while reads failed.

**Fix.** A gateway's probe asks each node whether it has joined, and whether its disk reads, writes and has room. [Readiness](../../crates/client/src/readiness.rs) goes by all of that, beside the ledger's diagnosis.

**Test.** `a_gateway_is_ready_only_for_what_the_nodes_would_do`, `a_gateway_is_not_ready_while_the_disks_fail_their_reads`, and `scripts/repros words-7`.

**Cost.** The call `GetFitness`.
