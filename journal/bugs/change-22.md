# change-22: sound holders were given up on at the bound, for want of time to read back

The fixes of [change-4](change-4.md) and [change-18](change-18.md) caused it, so no release had it.

**How it showed.** While some read for repair was always under way, a node read nothing back, however near the bound was. The change then finished without it, as if it had failed.

**Causes.** Urgency got reading the rate but not the disk. It was judged by the rate alone, and counted garbage as work, so a node could also take itself for too late to try.
And `Fleet::blocker` waited only until the bound for any holder that had nothing but reading left.

**Fix.**

- Such a holder is now waited for as a slow successor is. The change says that it is late, names the node, and gives up at twice the bound. Only one that has [failed](change-8.md), or already counts against f, is given up on at the bound.
- Urgency goes by the slower of the rate and the disk's timed rate, which may be off by half, and garbage is taken off the list.
- While reading is urgent, [repair has a tenth of the disk's time](../../crates/node/src/disk_turns.rs), as it has of the rate. A disk that is faster than its figure soon gets ahead, and repair has the rest.

The bound is unchanged.

**Tests.** `a_holder_that_is_still_reading_is_given_up_on_at_the_bound_only_if_it_has_failed`, `a_helper_whose_disk_is_never_idle_has_read_back_by_the_bound`, `garbage_needs_no_time`,
`reading_goes_ahead_of_repair_only_when_it_must_and_while_that_keeps_the_bound`. The second used to pin a counter for repair's reads, and now makes overlapping ones. The simulator's disks have no speed, so no storm shows it.

**Cost.** One disk that really is too slow now makes a change late, also if its node only stays. `shardtide_repair_reads` counts a step of reading back too, so the judges excuse the time for which a change waited for such a disk's reading.
