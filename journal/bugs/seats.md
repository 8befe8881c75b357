# seats: a gateway with every connection taken was ready

**Found by** a reading of [access-4](access-4.md)'s fix.

**How it showed.** `/readyz` and `/readyz/reads` were 200 while every editor's new connection got 503.

**Cause.** They went only by the cluster.

**Fix.** Both fail while no further connection could authenticate.

**Test.** `a_gateway_with_every_connection_taken_is_not_ready`.

**Cost.** One token can take every gateway out of a balancer that has no last resort, where before it had their answers refused. An admin who goes to a gateway directly is still served.

Since [tokens-8](tokens-8.md), one token's idle connections make room for new ones, and so leave the gateway ready.
