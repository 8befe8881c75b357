# upgrading-8: a rebuild that said "nothing was changed" had migrated the ledger

**Found by** an independent test of upgrading.

**Seen.** The earlier version could no longer start on it.

**Cause.** It opened the ledger before it asked the nodes.

**Fix.** It asks the nodes first. The later refusals need the new tables, so it says when it has migrated the ledger.

**Test.** `a_ledger_is_migrated_only_once_the_nodes_have_answered_and_then_it_says_so`. Its script needs d0dc5ecb's program in `$OLD_SHARDTIDE`.

**Cost.** None.
