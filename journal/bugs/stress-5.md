# stress-5: one token's listings got another's refused

**Found by** an independent test of overload. **Fixed.**

**How it showed.** Beside 5,000 open listings, another token's listing waited 20 s, and a third or more got 503.

**Cause.** Each lane to the coordinators was one queue for all tokens. So were the pools of memory, and the places for health checks.

**Fix.** They are all one type, [`Pool`](../../crates/client/src/pool.rs), which now serves the token that holds least first.

**Test.** `floods_of_calls_delay_another_token_by_one_turn_each`.

**Cost.** A lock and a small map for each use of a pool.
