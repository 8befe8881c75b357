# slivers-7: what was deleted during a read fault kept its space until a restart

**Found by** an independent test of the store.

**Seen.** A flash node that couldn't read for 8 s deleted 30 blobs' slivers, and their 58 MB stayed taken.

**Cause.** A record whose header couldn't be read was left for the next start.

**Fix.** It is examined again when a spot check passes. That goes for any other error too.

**Test.** `space_that_a_read_fault_kept_from_coming_back_comes_back_after_it`.

**Cost.** None.
