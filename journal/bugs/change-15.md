# change-15: a successor was slow to show an upload that it had missed, if its predecessor had been away

**How it showed.** The simulator's case `absent-successors`: a successor restarted and missed an upload while its predecessor was down. For some seconds after the predecessor's return, `status` claimed the full margin.

**Cause.** The survey of what no previous holder has must wait for the previous holder. Until it could go on nothing was counted, and what it then found counted only 5 s later.

**Fix.** A window that the previous holders haven't answered for counts as having no copy until they have. What the survey finds dates from its start.

**Tests.** `a_successor_that_restarts_in_a_slow_handoff_counts_against_f_for_the_uploads_that_it_missed`, and the survey's test in `volume/tests.rs`.

**Cost.** Nothing.

**An independent check** tried a successor that takes slices from a dead leaver and from a live one. The window counted against all of them until the handoff's end, so the margin was understated.
A finding now names its shards (`a_slice_that_has_a_copy_to_come_is_not_behind_for_another_that_has_none`).
