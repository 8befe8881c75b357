# stripes-6: a change was late when a few large stripes were decoded

**Found by** an independent test of stripes and repair.

**How it showed.** Under the archive profile, at a low repair rate and with f shards dead, a change took 124 s of a bound of 113.

**Cause.** A decode waits for its helpers' rate, and then for its holders'. One decode filled a holder's window, which is two seconds of the rate. So nobody read during a delivery, and nobody stored during a read.

**Fix.** A window has room for two decodes, however large. The bound is as it was.

**Tests.** `a_decode_that_fills_the_window_leaves_room_for_one_more`, and `scripts/repros stripes-6`, whose change now takes 80 s.

**Cost.** Where one decode filled the window, a volume now has two in memory. Both sides still pay the rate for each.
