# E2b: a successor with a disk that is seconds old passed for sound for a few seconds

It is what remained of [E2](E2.md). No blob rested on it: nothing is released until the successor has everything.

**Seen.** In mid-handoff a successor restarts on a copy of its disk that has the newest mark, and lacks an upload. It counted against f until its first report,
and again once it had for 5 s known that no previous holder has that upload. In between the margin was too high, where the guarantees say "from when it joins".

**Cause.** Its first report says only that it is unready, as any successor is. A node's live set doesn't say in which epoch a stripe was certified, so it has to ask the previous holders.

**Fix.** A node that has restarted [asks them](../../crates/node/src/heal/survey.rs) about all that it lacks. Its heartbeats say that it is surveying until it has, and until whatever they can't give it shows as `behind`.
Meanwhile the slices that are arriving at it count against f, in `status` and for `maintenance`. No plan and no change goes by that.

Counting it until it has healed would have been simpler. But after a power cut the margin would then be negative for the rest of a change that may take days.

**Tests.** `a_successor_whose_disk_is_only_a_little_old_never_passes_for_sound`, and `a_successor_that_starts_without_an_upload_of_its_own_tenure_is_unsure_until_it_is_behind`.

**Cost.** A field in heartbeats. A successor that restarts on a sound disk counts for as long as its survey takes: a heartbeat or two on a small cluster, and not measured on a large one.
While one of its previous holders neither answers nor counts as failed, all that is arriving at it goes on counting. One that has failed is not waited for
(`a_successor_that_restarts_waits_for_no_dead_predecessor_to_count_as_sound`).

**An independent check,** by reading, found that only the margin and `maintenance` go by the survey, so it can neither finish nor stall a change. It asks about a gigabyte at a time, so 20 TB takes some 20,000 queries in a row: minutes, by estimate.
It left one narrow case, which has since been fixed: [E2c](E2c.md).

`a_successor_that_returns_with_an_old_disk_counts_against_f` had come to pass on the survey alone. It now waits until the node is `behind`.
