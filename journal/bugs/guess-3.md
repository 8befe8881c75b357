# guess-3: a marker that expires at the copy first doubles its locked masters

**Found by** an independent test of the fixes to `undelete` and the mirror. It is open. The fix of [mirror-rules](mirror-rules.md) left it, and a807bacb has it too.

**How it showed.** Both sites had the same lifecycle rule, and the copy a default retention, as the manual advises. A key had a draft, a delete marker and a master. The copy's rule removed the marker first, but not the locked draft. `mirror --delete` then deleted the copy's key, and added the master again, locked for a year.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): only what an event shows to have been deleted goes, and versions are copied in order.

**Cause.** `Planner::unexpired` in `crates/shardtide/src/mirror/plan.rs` leaves out a missing marker only if it lies under all objects.

**Suggested fix.** Leave out any missing marker if the copy has the object that follows it.

**Test.** [The script](../../tests/regression/mirror/a-marker-that-expires-at-the-copy-first-doubles-its-locked-masters.py).
