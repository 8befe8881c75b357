# twice-2: a refused request let a held-up one undo a master

**Found by** an independent test of the later fixes to the order of edits.

**How it showed.** A delete was held up, its retry succeeded, and a master was put. The same token's conditional delete got 412. Then the first try deleted the master. That came of [detour-3](detour-3.md)'s fix.

**Cause.** A late request passes if the key is as its like has left it. A refusal counted for that too.

**Fix.** Only a request that has no condition, and has succeeded, does.

**Test.** `test_a_refused_request_lets_no_late_one_pass`.

**Cost.** None.
