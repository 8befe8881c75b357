# fifth-1, fifth-2: what fourth-8's fix left

**Found by** an independent test of the fix of [fourth-8](fourth-8.md).

**Seen.** While some nodes were being retired, a rebuild still retired most of the others on a guess, and uploads stopped (fifth-1). And `--retired A,B,none` was overruled, if naming those two left few enough to guess about (fifth-2).

**Cause.** Nodes that were to leave counted as room. `none` counted only while the guess was too large.

**Fix.** They don't count. `none` ends the guess, and the rebuild names the nodes that stay on that word.

**Tests.** `nodes_that_are_leaving_do_not_count_among_the_others`, `the_operators_word_that_no_others_had_retired_stands_however_few_they_are`, and `scripts/repros fifth-1 fifth-2`.

**Cost.** A wrong `none` gives shards to nodes that had retired. If all nodes last ran 6b9345b a small guess still stands, since [another refusal](again-2.md) asks for that word too, and doesn't name them.
