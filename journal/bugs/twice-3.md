# twice-3: a held-up copy followed its retry and a later copy

**Found by** an independent test of the later fixes to the order of edits.

**How it showed.** `rclone touch` was held up, and its retry succeeded. A second run set another time, and the first try put the old one back. That came of [detour-3](detour-3.md)'s fix.

**Cause.** All copies from one source to one key were taken to leave the same value.

**Fix.** The value that is noted includes the metadata. [twice-2](twice-2.md)'s fix covers a copy onto itself as well.

**Test.** `test_nor_does_a_copy_with_other_metadata`.

**Cost.** None.
