# keys-7: a completion that had been in a paused gateway for an hour replaced a master

**Found by** an independent test of the clients.

**How it showed.** A gateway was paused with completions under way, and woke 61 minutes later.

**Cause.** A completion may read its parts back for hours, so it was let through even when the notes that could stop it had been forgotten.

**Fix.** It is excused only the time for which its gateway has had it without a pause.

**Test.** `a_completion_may_outlast_the_notes_only_by_work`, `a_pause_is_not_taken_for_work`.

**Cost.** A completion of over an hour gets 503 if its gateway stands still for 2 s, and has to begin again. A field in `Order`.
