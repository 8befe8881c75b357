# simulator-6b: at a few KB/s, the grid's new holders received over 1.15 times what they stored

It is what [simulator-6](simulator-6.md) left.

**How it showed.** When the whole fleet was replaced at a few KB/s, and five leavers crashed, new holders received 1.22 to 1.32 times what they stored.

**Cause.** A rebuilder that waits for the leavers' successors to copy a stripe asked them all again every 2 s, though each of their batches took far longer.

**Fix.** After a pass that only waited for that, the pause may grow to the time that a copy's batch takes. It is still at most half of the wait so far, and a switch or a higher rate ends it. The same storm gives 1.05 to 1.06.

**Test.** `new_holders_receive_little_more_than_they_store_however_low_the_rate`, with the same model and limit as when it was expected to fail.

**Cost.** None at 64 KB/s or more. Below that, such a rebuilder can notice a copy, or an upload that it has missed in that volume, up to one batch later.
