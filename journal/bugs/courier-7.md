# courier-7: `undelete` refuses a second choice by date

**Found by** an independent test of the fix of [guess-2](guess-2.md). **Open.**

**How it shows.** Both versions of a key are removed by their IDs, and `undelete` offers a date for each. The newer one's date restores it. If that is the bad render, the master's date then gets `keep` and exit 0, and the key keeps the bad render.

**The promise.** [undelete.md](../../docs/undelete.md#after-a-purge): "To choose a version, before or after such a run, give `--since` the date until which it was current." Its general rule, that only a `--since` which reaches further back replaces an undelete's work, says otherwise.

**Cause.** `Selection::restoration` in `crates/protocol/src/catalog/undelete.rs` sets `was_in_doubt` only if that run was in doubt, or followed one that was. A first choice by date settles the doubt, so `chooses_anew` is false for the second.

**Test.** [The script](../../tests/regression/versions/undelete-refuses-a-second-choice-by-date.py).
