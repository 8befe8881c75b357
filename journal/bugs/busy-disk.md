# busy-disk: tests that keep a whole disk busy failed beside the others

**Found by** the full test run, on a machine whose disk takes about 4,000 requests a second.

**How it showed.** In `a_leaver_and_a_helper_lose_index_files` a change took 17 to 27 s of a bound of 13.6 s. `a_clean_fsck_is_true_however_files_were_wrecked` and `ten_changes_in_a_row…` each ran out of one of their waits.

**Cause.** Ten nodes with 600 files each share one disk with every other test. Beside only three other tests d0dc5ecb was late too, at 14 s. But the store has also become slower at this:
each change now reads every file's trailer and the log's headers ([slivers-4](slivers-4.md)), and an audit mended each file with syncs of its own while readers waited.

**Fix.** On flash eight slices' trailers are verified at once, and the files of one step of an audit are mended together. Neither has been measured by itself, or has a test of its own.
`scripts/test` runs five such tests one at a time, after the rest. Their limits, loads and judge are unchanged. Alone, that change took 11 s.

**Cost.** The tests take several minutes longer.

**What remains.** Alone is easier than beside the others, so a pass does not show that the slowdown is gone. d0dc5ecb has not been timed alone. The bound has no term for the number of files that a change must verify.

Drill 6 of `six_drills_keep_every_promise` was late for a [like reason](small-reads.md), and drill 4 [for one of its own](replanned.md).

`scripts/test` now runs the suites that only compute side by side, before the clusters.
