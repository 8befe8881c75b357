# store-14: on a hard disk, a node took seconds to forget what a lost log had held

**How it showed.** Seed 5 of the simulator's case `damaged-disks`, on the merged fixes. A node still claimed a sliver 4.5 s after its log was cut short, and 2.5 s after it had noticed.

**Cause.** The audit looked at four partitions in each of the writer's turns, which are 0.1 s apart, since a partition's file takes a seek. But the log's slivers are listed in memory.

**Fix.** Only files count towards the four. A step takes up to 512 partitions, as on flash.

**Test.** `a_hard_disk_forgets_in_one_step_what_a_lost_log_had_for_many_slices`.

**Cost.** After such a loss, an upload may wait behind one longer step.

**An independent check** found no wrong answer. With 700 slices, a restart between the two steps forgets the rest, and keeps what was healed meanwhile (`it_forgets_the_rest_after_a_restart_between_two_such_steps`).
By reading: a log that is zeroed, and not cut, still has every file looked at, four to a step. On a disk that is nearly full the longer step also frees space in each slice's file, which can take seconds.
