# E2c: a successor that had to load its live sets anew passed for having asked its previous holders

**Found by** an independent check of [E2b](E2b.md), by reading. It has not been shown on a cluster.

**How it would show.** A successor restarts, and is cut off in mid-survey for so long that it must load its live sets anew. It then stops counting against f, though it lacks an upload that no previous holder has.

**Cause.** Loading anew forgets what the survey has found. The survey saw nothing left to ask about, and was noted as done.

**Fix.** A survey counts only if it began after the live set's loading did, and is made again until one does.

**Test.** `a_survey_counts_for_nothing_if_the_live_set_has_been_loaded_anew_since_it_began`.

**Cost.** None.
