# stripes-4: a node that was out of file descriptors panicked

**Found by** an independent test of stripes and repair.

**How it showed.** A newcomer was short of descriptors for 3 s at a switch, and exited.

**Cause.** Repair's runtime was built at its first use, and needs descriptors.

**Fix.** A node builds it as it starts. The other runtimes that are built late have no driver, and so need none.

**Test.** `a_newcomer_outlasts_a_shortage_of_file_descriptors_at_its_first_repair`.

**Cost.** A node that has yet to repair anything has idle threads.
