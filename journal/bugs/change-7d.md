# change-7d: rebuilders that had restarted cost a scan each

The cure for a successor that keeps losing its disk, in [change-7](change-7.md), caused it.

**How it showed.** `scripts/simulate 2 --red-stuff --storm rolling-restart`: every node that stays is restarted as the change begins, and then leavers crash one after another.
The busiest helper read for 4.0 T, and the change gave up on 12 holders. Three more seeds gave 1.7, 3.1 and 3.9 T, the last with 15 given up on.

**Cause.** A rebuilder that had failed during the change left the scan, so that the sound ones wouldn't wait for it. Any restart counts as that, and outside the scan nothing kept them together.

**Fix.** Such rebuilders make a second scan among themselves, with the same rule: whoever is furthest behind goes first. It shares the turns that the sound ones leave. Those four seeds now take 1.0 to 1.4 T, and give up on nobody.

**Tests.** `rebuilders_that_have_restarted_still_share_a_scan`. `a_successor_that_keeps_losing_its_disk_holds_up_no_other` is as it was.

**Cost.** A byte in a call for symbols. While only some rebuilders have restarted, helpers make two scans. One that keeps losing its disk holds up others that have failed, though none that is sound.
