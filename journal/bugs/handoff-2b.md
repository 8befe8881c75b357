# handoff-2b: a leaver that barely ran still made a short change late

**Found by** the simulator, with a harsher form of [handoff-2](handoff-2.md)'s test.

**How it showed.** The leaver ran for 2 ms in every 2.4 s. Its successor was ready after 74 s of 47, and on the grid after 53 of 36.

**Cause.** When copying's time was up, the pass still waited for the calls that were under way, which took as long again. And if the leaver answered only the second inventory query of a pass, that pass had no time limit and never went round it.

**Fix.** Those calls are given up at that time, and the next pass follows at once. One function decides about an offer of copies, whenever it comes.

**Test.** `a_leaver_that_barely_runs_is_gone_round`.

**Cost.** A change that is still copying at half its bound fetches up to four batches of each volume twice.
