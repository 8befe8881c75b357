# guess-2: `undelete` refuses the choice that it has offered

**Found by** an independent test of the fixes to `undelete` and the mirror. **Fixed.** It came with the second fix of [back-1](back-1.md); a807bacb offers no choice.

**How it showed.** `undelete --since 1h` was in doubt about two files of that hour, restored their withdrawn uploads, and gave a date for choosing each master. With that date as `--since`, it printed `keep` and exited with 0. The key kept the withdrawn upload.

**The promise.** [undelete.md](../../docs/undelete.md#after-a-purge): that date chooses a version, before or after such a run.

**Cause.** `Selection::restoration` in `crates/protocol/src/catalog/undelete.rs` marks a guess with a date after every alternative's only if the run has no `--since`. Otherwise `is_done` finds that the second run reaches no further back.

**Fix.** The undelete's mark says that it was in doubt, and the very date of a removal then still selects. A later date in the mark would let a window that has moved on do so too. [courier-7](courier-7.md) replaced this with a rule that needs no mark.

**Cost.** A stored field in `Undoing`.

**Tests.** `test_after_a_purge_the_newest_come_back_and_it_says_that_there_were_others`, and [the script](../../tests/regression/versions/undelete-refuses-the-choice-that-it-has-offered.py).
