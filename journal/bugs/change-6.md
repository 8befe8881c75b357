# change-6: a verdict of "lost" outlived the outage

**How it showed.** After a power cut in mid-change everything came back, and the change finished at once, though the successors had stored nothing. `status` named readable blobs as lost, and repair slept for up to ten minutes.

**Cause.** A successor that finds all that it lacks to be lost reports that, and pauses. Its slices then count as healed. Nothing took the verdict back when the nodes that it had gone without returned.

**Fix.** The fleet counts the times that a node with slices has become readable again, or has restarted after it lost a disk. A roster, a verdict and a heartbeat response all carry the count.
The transaction that raises it turns `AllButLost` back into `Lacking`, and older verdicts neither heal a slice nor release a copy. A node that hears of it forgets its verdicts, which ends its pause.

**Test.** `a_verdict_of_lost_ends_when_a_node_that_was_away_is_back`; `what_seemed_lost_is_looked_for_again_once_a_node_is_back`.

**Cost.** While something is really lost, each return of a node has its holders ask everybody once more. A field in the fleet's record, with a default, and in three messages.

**An independent check** read the cases of an outage shorter than dead-after, of nodes that only their peers can't call, and of a return during a pass. A silent node that the roster calls readable may have anything, so none gives a verdict.
