# detour-4: an upload that stalled was overtaken by its writer's own earlier edit

**Found by** an independent test of the fix of [clients-1](clients-1.md).

The page of [clients-1](clients-1.md) has how it showed, its cause, its fix and the cost.

**Test.** `scripts/repros detour-4`.
