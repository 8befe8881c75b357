# commit-3: a step of one machine's clock made every gateway unready

**Found by** an independent test of the order of edits.

**How it showed.** All failed `/readyz` for 3 s.

**Cause.** That of [commit-1](commit-1.md).

**Fix.** The same.

**Test.** `no_machine_hides_a_pause_or_makes_one_up`, and `scripts/repros commit-3`.

**Cost.** With only two storage machines a step is a tie, which still counts as a pause.
