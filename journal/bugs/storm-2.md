# storm-2: the bound takes a disk that hasn't been timed for fast

**Open.**

**How it shows.** On emulated disks of half the repair rate, Red Stuff ended a change at 74.5 s, twice its bound, without a sound successor. The grid took 23 to 26 s, of 23.

**Cause.** A disk is timed only once it has given 500 MB to background reads, and `Fleet::disk_rate` leaves out those that haven't been. The run itself was not traced. [C4](C4.md) is the rest of this.

**A fix to try.** Time each disk when its node starts, and keep the figure up to date.

**Test.** `the_disks_have_been_timed_before_a_change_with_data_is_planned`. It shows the cause, since the late change takes emulated disks.
