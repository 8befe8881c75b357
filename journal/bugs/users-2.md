# users-2: a master that three changes had read back was "not checked yet"

Wrong answer. **Found by** an independent test, as a new user.

**How it showed.** With the default of one read-back turn, every change reads and verifies every sliver. Yet `stat` and `fixity` gave no date until the routine scrub had been round, which can take a month. With two turns, which read less, they gave one.

**Cause.** `Fleet::end_turn` returned early for one turn, on the ground that the scrub dates the slices.

**Fix.** A change of one turn closes the circle by itself, by the same code as one of several. So a slice that it gave up on keeps its volume's earlier date. A switch with no stamp, as a rebuild's, still dates nothing.

**Cost.** None. The fleet's record has one more stamp.

**Test.** `a_change_that_reads_everything_dates_a_volume_but_not_past_an_unread_slice`, which failed without the fix.
