# leads-9: `bench --history` exited with 0, with every line `kept`, though it couldn't read its blobs back

**Found by** an independent test of earlier tests' leads.

**How it showed.** Three nodes of ten come back empty during the run. `ls` marks 2 to 5 blobs as lost. `bench` tries them for 60 s, says nothing of it, and exits with 0. `drill check` of that history exits with 1.

**Cause,** as the code then was. drill/src/bench.rs, `run`, judges by `Verdict::of_answers`, which has no check that the last reading succeeded.

**Fix.** The verdict on a history that has ended includes the promises of a run's end.

**Test.** `a_bench_that_could_not_read_its_blobs_back_has_broken_a_promise`, and `scripts/repros leads-9`.

**Cost.** None.
