# plan-6: `fsck --nodes` of a sound node hung while over 2f shards were away

**Found by** an independent test of the fix of [words-3](words-3.md), which caused it.

**How it showed.** With three nodes of ten dead, the job passed in a second, and the command didn't return. Before the first epoch the job didn't end.

**Cause.** A gateway gave no job that had passed until the nodes had vouched for the ledger, and a coordinator ended none before its rollback check.

**Fix.** A job about some nodes needs no hearing by the gateway, and one in a new cluster no rollback check. One that waits for that check names the dead nodes.

**Test.** `a_sound_node_passes_while_too_few_others_are_up_to_vouch`, and `scripts/repros plan-6`.

**Cost.** None.
