# sweep-2: under Red Stuff one slow disk among the helpers set the speed of a rebuild

**Found by** an independent test that followed earlier leads.

**How it showed.** One of 20 nodes was dead, and another's disk read at a tenth of the repair rate. The successor was ready after 126 s, against a bound of 39, and the change gave up on it. With the slow node killed it took 13 s.

**Cause.** A batch waited for every helper that it had asked, and one was left out only if it failed.

**Fix.** Once [half of the change's time](handoff-2.md) is up, a batch stops waiting for helpers that take 2 s more than twice as long as most do, if others can take their place. They are left out until the pass ends or runs short of helpers.

**Test.** `a_helper_that_is_slow_holds_up_no_rebuild`.

**Cost.** What they had been asked for is fetched twice. A repair outside a change has no bound, and still waits for them.
