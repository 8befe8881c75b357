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

**Cost.** One disk that really is too slow now makes a change late, also if its node only stays. The judges excuse that, by the metrics `shardtide_reading_back` and `shardtide_unread_slivers`.

**An independent check** found two things.

- The judges excused any change in which a slow disk had read back, which every holder does, even if it was done long before. Now it counts only until 3 s after that node has read all: `a_slow_reader_excuses_only_a_change_that_waited_for_it`.
- A stayer whose disk hung passed for a sound reader in the simulator: 559 s, of a bound of 280. Its spot check of reads never ended, so none of writes followed. They now go on meanwhile: `a_stayer_whose_disk_hangs_makes_no_change_late`.
  A real store also times each read, so by reading it would have shown there.

A stayer that refused reads, and one that was frozen, were given up on in time. Seeds 9700000..9700100 of `--rot` passed, and no ordinary one of them was late.
