# store-9: on hard disks, deletions make a change late

**Open.**

**How it shows.** With `--disk-kind hdd` and editors who delete, a change with two crashed leavers took 69 s, of a bound of 38, on disks as fast as memory.

**Cause.** A turn of the writer takes repairs or removals, never both (`take_slow`), and turns are 100 ms apart. So each removal between two repairs costs two pauses.

**A fix to try.** Let a turn take both, in order. Not pausing while a removal waits gave 17 s, but would spend a real disk's seeks.

**Test.** `removals_between_repairs_do_not_each_cost_a_hard_disks_pause`: 50 repairs take 100 pauses.
