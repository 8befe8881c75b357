# commit-1: a paused machine with the first nine nodes deleted a later master

**Found by** an independent test of the order of edits.

**How it showed.** A delete that had waited through the pause got 204.

**Cause.** The nine nodes that told the time were all that machine's.

**Fix.** A machine has one vote: [pause-vote](../pause-vote.md).

**Test.** `no_machine_hides_a_pause_or_makes_one_up`, and `scripts/repros commit-1`.

**Cost.** A checked edit waits for most of up to nine machines, not for three nodes. So does an advance of the epoch.
