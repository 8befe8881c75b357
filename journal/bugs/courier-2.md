# courier-2: one busy editor makes an idle gateway unready

**Found by** an independent test of the clients. **Fixed.** By reading, the readiness came with 60712989.

**How it shows.** A gateway has 1,000 seats. Seventy tokens have 14 idle connections each, and one has 20 busy ones. `/readyz` and `/readyz/reads` fail, so a balancer takes out a gateway that is 98% idle. The busy token's next request gets 503.

**The promise.** Promise 16, and [overload.md](../../docs/overload.md#sharing-among-tokens): "One token may use all of a gateway while no other needs it." That page's rule for `/readyz` describes what happens.

**Cause.** `to_vacate_for` in `crates/wire/src/seats.rs` gives a token no idle seat of one that has fewer. `has_room` asks it for the token with most, however small that one's share is.

**Fix.** Any idle seat is given up to a token that has at most half of the seats.

**Cost.** A token with few connections can have an idle one closed while all seats are taken.

**Test.** A row of `a_token_with_few_seats_takes_one_from_the_token_with_most`. [The script](../../tests/regression/overload/one-busy-editor-makes-an-idle-gateway-unready.py).
