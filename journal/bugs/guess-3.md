# guess-3: a marker that expires at the copy first doubles its locked masters

**Found by** an independent test of the fixes to `undelete` and the mirror. **Fixed.** The fix of [mirror-rules](mirror-rules.md) left it, and a807bacb has it too.

**How it showed.** Both sites had the same lifecycle rule, and the copy a default retention, as the manual advises. A key had a draft, a delete marker and a master. The copy's rule removed the marker first, but not the locked draft. `mirror --delete` then deleted the copy's key, and added the master again, locked for a year.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): only what an event shows to have been deleted goes, and versions are copied in order.

**Cause.** `Planner::unexpired` in `crates/shardtide/src/mirror/plan.rs` leaves out a missing marker only if it lies under all objects.

**Fix.** A marker that the copy lacks is left out if its events of the last two days show that a rule removed one. The key then fails, so the script now takes exit 75 too.

**Cost.** That search.

**Tests.** `what_the_same_rule_removes_at_the_copy_first_is_not_added_again`, and [the script](../../tests/regression/mirror/a-marker-that-expires-at-the-copy-first-doubles-its-locked-masters.py).
