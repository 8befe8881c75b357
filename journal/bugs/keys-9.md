# keys-9: after PostgreSQL's clock had stepped back, a held-up command passed later edits

**Found by** an independent test of the clients.

**How it showed.** An `rm` that was held up in the next 10 s deleted a file that had been put back.

**Cause.** The ledger's clock stood still for that long, so no edit was later than another.

**Fix.** The clock [goes on from any time](clients-1.md).

**Test.** `nor_does_it_when_the_servers_clock_steps_back_or_coordinators_wait_for_the_lock`.

**Cost.** None.
