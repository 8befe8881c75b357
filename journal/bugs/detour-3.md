# detour-3: (Lost; within guarantees.md's letter, but not issue 42's): a fast clock lets a held-up request pass (open)

**Found by** an independent test of the fixes to retried requests.

**Trigger.** retry-5, with the client's clock 30 s ahead (by reading, a gateway's that is behind does the same). A delete that is 12 s late destroys a confirmed master.

**Cause.** gateway/src/origin.rs sets `is_old` by the gateway's clock, and nothing is compared unless it is set.

**Why it is open.** No fix has been tried yet. Suggested, from reading: note the token with the date, and compare signatures of one token whenever they are over 8 s apart; or document it.

**Test.** `scripts/repros detour-3` runs [its script](../../repros/detour/a-fast-clock-lets-a-held-up-delete-pass.py), which is expected to show the bug.
