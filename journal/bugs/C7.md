# C7: by arithmetic, a storm on the grid asks more seeks of a hard disk than the bound has time for

**Open.** The entry's other parts are fixed: [the lookups](ledger-5.md) and [the scans](change-7.md).

**How it shows.** Only in arithmetic. Decodes go in the order of stripes' numbers, which is no file's order, so a helper seeks for each extent. An upload through eight gateways leaves pieces of 130 KB.
A disk of 16 TB that is asked for half of them needs 6.2 days for that, and 2.4 to read back, of a bound of 6.7. [If it is asked for all](../grid-repair.md#limits), it needs about 15. With pieces of 800 KB the bound holds.
The change says that it is late, and nothing is lost.

**Cause.** A disk's timed rate allows for two seeks in each 2 MB, whatever its pieces are.

**What was considered, and not built.** Timing the disk by its own mean piece would lengthen all of T fivefold, also for copying and reading back, which pass over neighbouring pieces in one request. That is slack, and not work.
The true term is a seek for each piece, for healing on the grid alone. It takes a count of pieces in the store and in the heartbeat, and would only make the promise longer. The cure is to decode in the order of the files.

**Test.** `the_bound_has_time_for_a_hard_disks_seeks_in_a_storm_on_the_grid`.
