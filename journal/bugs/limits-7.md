# limits-7: once the list of tokens has been full, no right can be taken away

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** Short-lived tokens fill the list of 8 MB, which takes about 70,000, and then expire. `token edit`, `group set` and `token revoke-link` still fail for want of room, and the token goes on writing. Making one more token cures it. `token revoke` works throughout.

**Cause.** Those edits call `check_room` whatever they do (protocol/src/rights.rs and links.rs), and only a grant forgets expired tokens first.

**A fix, untried.** Forget them in every such edit, and keep room back for edits that take something away.

**Test.** [A script](../../tests/regression/security/a-full-list-of-tokens-lets-no-right-or-link-be-taken-away.py), which CI leaves out, since it is heavy, and takes over a minute.
