# guess-2: `undelete` refuses the choice that it has offered

**Found by** an independent test of the fixes to `undelete` and the mirror. It is open. It came with the second fix of [back-1](back-1.md); a807bacb offers no choice.

**How it showed.** `undelete --since 1h` was in doubt about two files of that hour, restored their withdrawn uploads, and gave a date for choosing each master. With that date as `--since`, it printed `keep` and exited with 0. The key kept the withdrawn upload.

**The promise.** [undelete.md](../../docs/undelete.md#after-a-purge): that date chooses a version, before or after such a run.

**Cause.** `Selection::restoration` in `crates/protocol/src/catalog/undelete.rs` marks a guess with a date after every alternative's only if the run has no `--since`. Otherwise `is_done` finds that the second run reaches no further back.

**Suggested fix.** Mark every guess with the later date. A repeated run still changes nothing, since the key has that value.

**Test.** [The script](../../tests/regression/versions/undelete-refuses-the-choice-that-it-has-offered.py).
