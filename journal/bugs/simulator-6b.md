# simulator-6b: at a few KB/s, the grid's new holders receive over 1.15 times what they store

**Open.** It is what [simulator-6](simulator-6.md) left.

**How it shows.** In the `all-leave` storm new holders receive 1.06 times what they store at 120 KB/s, and 1.22 at 12 KB/s. A derived rate is never below 50 MB/s.

**Cause.** Probably inventory queries, since the excess grows with the time and not with the bytes. A rebuilder that waits for the leavers' successors asks them all again every 2 s.

**A fix to try.** Pause for a part of the time that a copy's batch takes. The pause must then end when the rate is raised, or an upload is missed.

**Test.** `new_holders_receive_little_more_than_they_store_however_low_the_rate`.
