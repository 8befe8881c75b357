# twice-5: new nodes at dead ones' addresses would make a gateway ready

**Found by** an independent reading of [plan-4](plan-4.md)'s fix.

**Cause.** That ignored a probe's error as well as its lateness. So if another node had taken a dead one's address, the dead one's last good answer stood, and `status` hid the loss.

**Fix.** Only lateness is ignored.

**Test.** `scripts/repros twice-5`. It has none in Rust, and the script has not been seen to fail without the fix.

**Cost.** None.
