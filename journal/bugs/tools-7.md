# tools-7: a small put that had waited in a paused gateway was dated by the waking

**Found by** an independent test of the clients and connectors.

**How it showed.** The file had changed meanwhile, and no later `aws s3 sync` sent it.

**Cause.** A signature was believed only as far back as the put's size explains.

**Fix.** It is believed altogether if the gateway has stood still, or could take no connections.

**Test.** `a_put_that_has_waited_in_a_paused_gateway_is_dated_by_its_signature`. `scripts/repros tools-7` runs the script that first showed it.

**Cost.** In those few seconds a slow client's clock dates its objects, as in [gate-3](gate-3.md).
