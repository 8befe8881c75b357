# tokens-8: one token held all of a gateway's connections

**Found by** an independent test of tokens. **Fixed.**

**How it showed.** After one token had left 10,000 connections idle, another's requests got 503, and so did `/readyz`.

**Cause.** Seats went to whoever came first, and were kept.

**Fix.** When all are taken, a newcomer [takes one](../../crates/wire/src/seats.rs) from the token with most, or an idle one of its own. A cap for each token would have refused a site that has one token for everybody.

**Test.** `one_token_may_have_every_connection_but_keeps_no_other_out`, `a_token_with_few_seats_takes_one_from_the_token_with_most`. `a_gateway_with_every_connection_taken_is_not_ready` asserted this bug, and now fills the seats with a hundred tokens. `a_gateway_with_every_connection_busy_for_one_token_is_not_ready` has the case of one.

**Cost.** A full gateway may cut short a request of a token that has over 100 connections. One whose seats are all busy for one token still [fails `/readyz`](seats.md), though it would serve other tokens.
