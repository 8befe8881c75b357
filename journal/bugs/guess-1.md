# guess-1: a follower never sends a held version again, and shows no lag

**Found by** an independent test of the fixes to `undelete` and the mirror. **Fixed.** It came back with the fix of [mirror-rules](mirror-rules.md): a807bacb has it, and 6417779f sends the version again.

**How it showed.** Both sites had the same lifecycle rule. An old master was under a legal hold at the original. Locks are not copied, so only the copy's rule removed it. `mirror --follow` logged one line and never sent it again, even after the copy's grace period. Its lag stayed at 0.1 s, with no failed key.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): the copy has all that the original had as long ago as the lag, and what its rule removes is left out only within its grace period.

**Cause.** `note_expired` in `crates/shardtide/src/mirror/key.rs` presumes that the original's rule will soon remove the version too. `finish` then counts the key as done, and no event brings it up again.

**Fix.** The key fails, so the lag shows it, and a follower comes back to it until the original has removed the version or the copy's grace is over. It is then sent again. The HTTP API shows no locks, so that can't be sooner for a held one.

**Cost.** With one rule at both sites, runs exit with 75 and the lag grows between the two rules' passes.

**Tests.** `what_the_same_rule_removes_at_the_copy_first_is_not_added_again`, and [the script](../../tests/regression/mirror/a-follower-never-sends-a-held-version-again-and-shows-no-lag.py).
