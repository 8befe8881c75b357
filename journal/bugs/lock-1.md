# lock-1: a store that had been closed could still be "in use"

**Found by** the full test run, in `nothing_is_written_to_a_log_that_has_been_moved_aside_for_a_copy`.

**Cause.** The lock on a data directory was released by closing its descriptor. A child process has a copy of that from its fork until its exec, and another test was starting `cp`.
A node starts no child, so only tests, and programs that embed a store, could meet it. The program's other locks are all waited for.

**Fix.** The store unlocks the directory before it closes it.

**Test.** `a_copy_of_its_descriptor_keeps_no_closed_directory_locked`.

**Cost.** None.
