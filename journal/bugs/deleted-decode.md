# deleted-decode: successors waited 15 s to be told that a stripe had been deleted

**Fixed,** if the cause is right. A late change, with no loss. **Found by** `ten_changes_in_a_row_replace_nodes_with_every_sickness_and_refuse_nothing`, after the fix of [last-slice](last-slice.md).

**How it showed.** Four sound successors each spent 15.9 s on one volume, and logged nothing. All then failed within 2 ms: "the ledger has no stripe with that number and root". The change had finished without three of them.

**Cause.** This is inferred from the logs and the code. A stripe was deleted while they healed, and the test's nodes delete at once. A decoder checks the root while it asks the holders what they lack, and it waited for both.
A holder that couldn't be called kept the question open for 4 s. A successor tries three decoders in turn, and with their ticks that makes about 15 s.

**Fix.** A decoder gives its refusal as soon as it has it.

**Test.** `a_stripe_that_the_ledger_lacks_is_refused_without_waiting_for_a_silent_holder`, which fails without the fix.
