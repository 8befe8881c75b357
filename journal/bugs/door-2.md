# door-2: a gateway that refused a site's one token was ready

**Found by** an independent test of [tokens-8](tokens-8.md)'s fix. **Fixed.**

**How it showed.** With every connection busy for one token, its puts got 503, and `/readyz` gave 200.

**Cause.** Readiness asked only whether a token with no seat would get one.

**Fix.** The token with most must be able to get one too.

**Test.** `a_gateway_with_every_connection_busy_for_one_token_is_not_ready`.

**Cost.** A token that keeps every connection busy takes the gateway out of a balancer, as [before](seats.md).
