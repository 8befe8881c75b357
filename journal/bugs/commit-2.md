# commit-2: a pause went unnoticed if the nodes that told the time had stopped

**Found by** an independent test of the order of edits.

**How it showed.** As in [commit-1](commit-1.md).

**Cause.** A check passed though it had no earlier date to compare with.

**Fix.** Only dates that reach back to the last verdict count. Without them, requests go by the last stamp that passed: [pause-vote](../pause-vote.md).

**Test.** `a_vote_that_compares_nothing_does_not_pass`, `what_came_before_dates_that_show_nothing_goes_by_the_last_that_did`, and `scripts/repros commit-2`.

**Cost.** For 3 s after such a check, an overwrite of what has just been edited gets 503.
