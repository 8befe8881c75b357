# switchover-503: a planned switchover gave reads 503

**Found by** a roll of a packaged fleet: 134 of 5,330 operations failed, within 2 s.

**The promise.** 18: a rolling restart fails no request.

**Cause.** A read that needed the ledger was refused at once while no server was the primary.

**Fix.** Such a read waits through the first 10 s of an outage: see `crates/client/src/outage.rs`.

**Tests.** `a_read_waits_out_a_switchover_but_not_an_outage`. On real servers, [a script](../../tests/regression/deploying/the-lead-changes-hands-by-each-route.py) makes three switchovers under load, and allows no request to fail. CI doesn't run that one.

**Cost.** In a longer outage, those first reads are refused up to 10 s later.
