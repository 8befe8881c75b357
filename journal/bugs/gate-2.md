# gate-2: a site with one token is refused by a gateway that is ready

**Found by** an independent test of the gateway's admission. **Open.** It is a cost that the fix of [tokens-8](tokens-8.md) names.

**How it shows.** One token's slow uploads take every seat. Its next put gets 503, "too many connections", while `/readyz` answers 200, so a balancer goes on sending editors there. On a807bacb `/readyz` fails.

**Promise.** 18: `/readyz` fails while a gateway can't save. `docs/overload.md` now has a weaker sentence.

**Cause.** `Seats::has_room` asks whether a token with no seat would get one. Such a site has no such token.

**Script.** `tests/regression/overload/a-site-with-one-token-is-refused-by-a-ready-gateway.py`
