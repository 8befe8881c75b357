# twice-5: new nodes at dead ones' addresses would make a gateway ready

**Found by** an independent reading of [plan-4](plan-4.md)'s fix.

**Cause.** That ignored a probe's error as well as its lateness. So if another node had taken a dead one's address, the dead one's last good answer stood, and `status` hid the loss.

**Fix.** Only lateness is ignored.

**Test.** `a_probe_counts_against_its_node_if_it_fails_and_not_if_it_is_late`, and `scripts/repros twice-5`.

**Cost.** None.
