# slow-writes: a disk that was only slow was called hung

**How it showed.** A disk that took 3 s for each system call had `write_errors` after 20 s, and so would have been replaced, though slow calls aren't to count, however many.

**Cause.** Reads were timed one by one, but writes by the upload, which makes many calls and may wait behind another.

**Fix.** An overdue write [counts as hung](../../crates/node/src/disk_health.rs) only if one call has lasted 20 s, or none has ended for as long. A node that is too slow for its uploads still counts against f for what it misses.

**Test.** `a_node_whose_writes_are_only_slow_is_not_called_hung`.

**Cost.** None.

**An independent check** read it for a hang that would now go unnamed. Every call that writes is timed, as is every read, so one of them that hangs shows as before. A hung `stat` shows only if no write ends meanwhile.
