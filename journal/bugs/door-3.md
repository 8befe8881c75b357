# door-3: one stalled request kept another token's XML out

**Found by** an independent test of [D7](D7.md)'s fix. **Fixed.**

**How it showed.** With a small `--memory`, a request that needed over half of the memory for XML got 503 behind a smaller one that had stalled.

**Cause.** Only a token that held more than the waiter, or over half, gave way.

**Fix.** So does one that leaves too little for a token that holds nothing.

**Test.** `idle_clients_give_up_memory_only_for_a_token_that_has_less`.

**Cost.** Such a large request can end a smaller one that has taken over 5 s.
