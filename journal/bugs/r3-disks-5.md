# r3-disks-5: a catch-up forgot the rot that the next change was to follow up

**Found by** an independent test of 0.3.0.

**How it showed.** With read-back turns, `fsck` found rot in a slice. The ledger then caught up, and its change finished with the full margin, while 11 more slivers of that slice were rotten.

**Cause.** Damaged slices, suspect leases and overdue readings are only in the fleet, and a catch-up has that of the last switch.

**Fix.** After a catch-up every change reads everything back, until one has finished, as after a scan. [outcomes](../outcomes.md) has the other options.

**Cost.** With K turns, that change reads K times as much. With the default of one it costs nothing.

**Test.** `after_a_catch_up_all_is_read_until_a_change_has_finished`.
