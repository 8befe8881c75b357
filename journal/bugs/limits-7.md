# limits-7: once the list of tokens has been full, no right can be taken away

Security. **Fixed.** An independent test found it in 0.3.0.

**How it showed.** Short-lived tokens fill the list of 8 MB, which takes about 70,000, and then expire. `token edit`, `group set` and `token revoke-link` still fail for want of room, and the token goes on writing. Making one more token cures it. `token revoke` works throughout.

**Cause.** Those edits call `check_room` whatever they do (protocol/src/rights.rs and links.rs), and only a grant forgets expired tokens first.

**Fix.** Every command forgets the expired tokens first, if the list is full. An edit that takes anything away may use 4 MB more than others: `token edit`, `group set`, `token revoke-link`, a sign-in that loses a group, and a mirror's batch with a revocation.

**Left.** A view must fit in a frame of 16 MiB, so the reserve ends too, after 100,000 revocations beyond a full list. `token revoke` works even then. To have no end, a revoked link or revision would need a date after which it can be forgotten.

**Test.** `a_full_list_takes_every_edit_that_takes_a_right_away_and_no_other`, and [the script](../../tests/regression/security/a-full-list-of-tokens-lets-no-right-or-link-be-taken-away.py).
