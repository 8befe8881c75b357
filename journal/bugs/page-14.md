# page-14: Start the change could start another change than the one previewed

**Found by** an independent test of the pages.

**Seen.** A node that was retired after the preview left in that change.

**Cause.** The console named only the epoch.

**Fix.** It plans again, and starts nothing if other nodes would join or leave.

**Test.** `only_the_change_that_was_previewed_is_started`.

**Cost.** One more plan.

**Left.** A command that comes between that plan and the switch still gets into the change. Closing that takes a field in `Advance`.
