# keys-12: a gateway that was paused before it had heard the ledger's time took what had waited for fresh

**Found by** an independent test of the clients.

**How it showed.** It had started with no link to a coordinator. When it woke, a delete that had been retried elsewhere dropped a later hold.

**Cause.** "Never heard" stood for "now".

**Fix.** It stands for the oldest time.

**Test.** `a_gateway_that_had_heard_nothing_before_a_pause_takes_nothing_for_fresh`.

**Cost.** An edit that comes before a gateway's first contact, and waits for over 8 s, gets 503.
