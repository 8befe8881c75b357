# tokens-12: a scoped follower missed that its hold was dropped

**Found by** an independent test of the events.

**How it showed.** After an admin's `rm --holder ada` or `rm --all`, Ada's feed still ended with her `hold`.

**Cause.** A scoped token was shown the events of holds by who had acted, and no event said whose hold it was.

**Fix.** `drop_hold` has a `holder`, and is shown by that. A `hold` needs none, since a token holds only for itself. `rm --all` leaves an event for each hold. Those that 0.2.0 recorded have no holder, and are shown as before.

**Test.** `test_a_scoped_token_sees_each_drop_of_its_own_hold_and_no_other`.

**Cost.** A token's name in the event of each drop.
