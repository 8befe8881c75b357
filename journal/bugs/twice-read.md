# twice-read: a repeated upload waited 5 s for slow nodes after every switch

**Fixed.** A stall, with no loss. **Found by** `a_leaver_and_a_helper_lose_index_files` and two of the six drills, at a CPU pressure of 90% or more.

**How it showed.** A few uploads took 10.1 to 11.9 s, where the judge allows 10. In the one history that was read the median was 0.14 s, and the slow ones spanned a switch. In the drills all those that were listed repeated a stored blob.

**Cause.** Before an editor's bytes are dropped as a duplicate, the nodes read the stored copy. They get 5 s, and were asked anew if the committee had changed meanwhile.
They read on repair's threads, which have a tenth of an editor's weight, so on a busy machine it is this that times out first.

**Fix.** The 5 s are for all rounds together. After them the editor's copy takes the stored one's place if it is safe, as it did after a timeout before.

**Test.** `a_repeated_upload_waits_only_once_for_disks_that_are_slow_to_read_its_first_copy`.

**What is left.** An editor still waits for those threads, for up to 5 s. The call is the same as `fsck`'s, so a node can't tell who is waiting.
