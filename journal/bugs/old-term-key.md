# old-term-key: an edit hung for 15 s just after a catch-up

A stall, with no loss. **Found by** the simulator: `lossy-failovers`, seeds 1 and 3, once another change had reshuffled them.

**Cause.** An idempotency key names the ledger's term. A gateway that had yet to hear of a catch-up drew one of the old term, and the ledger refused it, since it may have been carried out.
That answer is a 503, so the gateway sent the same key again for 15 s.

**Fix.** The answer is final, as that for a forgotten commit already was. The client's retry gets a new key.

**Test.** `an_edit_whose_key_is_from_before_a_catch_up_is_refused_at_once`.
