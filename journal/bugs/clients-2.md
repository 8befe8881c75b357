# clients-2: a call that a cut had held up was carried out after its retry

**Found by** an independent test of the clients.

**How it showed.** The coordinator's packets were dropped for 17 s. A delete got 503, boto3's retry succeeded, and the master was put. Then the gateway's kernel sent the first call again, and the key was gone.

**Cause.** The ledger took a key for an hour, whatever had been edited since it was issued.

**Fix.** That of [clients-1](clients-1.md). It covers a call that waits in a frozen coordinator too, which resetting the link would not.

**Test.** `a_call_that_was_held_up_passes_no_later_edit_even_one_that_changed_nothing`.

**Cost.** As for clients-1.
