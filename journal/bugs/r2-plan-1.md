# r2-plan-1: a plan rebuilds more than it says that nodes send

**Found by** an independent test of the plan's fix. The fix of [stress-7](stress-7.md) left it, and made it visible.

**Seen.** Under Red Stuff, with one random blob of 100 KB and a dead node, `epoch plan` had 100,000 bytes to rebuild, for which nodes would send 33,000. With two blobs it said 66,000 for each of five nodes, which held from 20,000 to 200,000. 0.2.0 says 33,000 for both figures, so there both are wrong.

**The promise.** None names this figure, but `epoch plan` and the console show it.

**Cause.** `Plan::count` in `crates/protocol/src/fleet/transfers.rs` replaces `rebuild_bytes`, and leaves `rebuild_network_bytes` at the volume's mean. The yearly figures keep the mean too.

**Fix.** The traffic is worked out from the counted bytes. What helpers read, and the yearly figures, are spread over all shards, so the mean is right for them.

**Test.** `scripts/repros r2-plan-1`, which CI runs.

**Cost.** None.
