# leads-9: `bench --history` exits with 0, with every line `kept`, though it couldn't read its blobs back (open)

**Found by** an independent test of earlier tests' leads.

**Trigger.** Three nodes of ten come back empty during the run.

**Seen.** `ls` marks 2 to 5 blobs as lost. `bench` tries them for 60 s, says nothing of it, and exits with 0. `drill check` of that history exits with 1.

**Cause.** drill/src/bench.rs, `run`, judges by `Verdict::of_answers`, which has no check that the last reading succeeded.

**Why it is open.** No fix has been tried yet. Suggested, from reading: with `--history`, add that check to the verdict.

**Test.** `scripts/repros leads-9` runs [its script](../../repros/leads/bench-exits-0-though-its-blobs-cannot-be-read-back.py), which is expected to show the bug.
