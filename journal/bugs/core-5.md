# core-5: an unfinished upload makes a change read back dropped stripes, and it is late with no failure (open)

**Found by** an independent test of the core.

**It takes.** Plain use: an interrupted or slow upload, and after it duplicates, aborts or deletions through the same gateway. It matters in a small archive or at a low rate, since it is at most 1,023 extents of each gateway and volume.

**Trigger.** Ten nodes, and one blob of 4 MB. Save one part of another upload, and leave it. Upload the first blob 40 times more. Advance, at a rate that makes T 2 s.

**Seen.** The plan says 20 s. The change takes 76 s, and then gives up on slices of all ten nodes, none of which has failed. Without the part it takes 2 s.

**Cause.** crates/node/src/scrub/read_back.rs, `garbage`, skips only what `LiveSet::garbage` gives, which is stripes in closed extents. The unfinished upload keeps its extent, and so all later ones of the lease, open for ten minutes (client/src/session.rs, `longest_pause`, which is dead-after in a local cluster). Their dropped stripes are read back, and T leaves them out.

**Why it is open.** No fix has been tried yet. Suggested, from reading: read back only what is live when the set is first whole in the epoch. A stripe that is certified later was acknowledged in this epoch.

**Test.** `scripts/repros core-5` runs [its script](../../repros/core/an-interrupted-put-makes-a-change-read-back-dropped-stripes.py), which is expected to show the bug.
