# The next rack was let go while one that had rebooted still missed uploads

**How it showed.** In an independent test's rolling reboot, at a load of 277, `status` twice showed a margin of −100 for a second, though `maintenance` had agreed.

**The cause.** That did not come back in 35 reboots, but a part of it did. Nodes that had just rebooted counted as sound, and seconds later as behind: the margin went from 40 to 20.
A node that restarts is ready once it has what was certified before it joined. The gateways take seconds more to find it again, and a missed upload counted only after 5 s. In between `maintenance` agreed to the next rack.
So the −100 was probably true, and the slip was the margin of 100 before it. Those stripes stayed readable on n − 2f shards.

**The fix.** After a restart a slice is behind whenever it lacks an upload, until it has once lacked nothing.

**Tests.** `a_node_that_has_restarted_is_behind_until_it_has_once_lacked_nothing`, and in the simulator `no_rack_is_let_go_while_one_that_has_rebooted_still_misses_uploads`, where without the fix a whole rack lacks 7 stripes.

**What is left.** A node that returns from a freeze or a cut, with no restart, has the 5 s as before. So has one that restarts while nobody uploads.
