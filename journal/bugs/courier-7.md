# courier-7: `undelete` refuses a second choice by date

**Found by** an independent test of the fix of [guess-2](guess-2.md). **Fixed.**

**How it shows.** Both versions of a key are removed by their IDs, and `undelete` offers a date for each. The newer one's date restores it. If that is the bad render, the master's date then gets `keep` and exit 0, and the key keeps the bad render.

**The promise.** [undelete.md](../../docs/undelete.md#after-a-purge): "To choose a version, before or after such a run, give `--since` the date until which it was current." Its general rule, that only a `--since` which reaches further back replaces an undelete's work, said otherwise.

**Cause.** `Selection::restoration` in `crates/protocol/src/catalog/undelete.rs` set `was_in_doubt` only if that run was in doubt, or followed one that was. A first choice by date settled the doubt, so the second was taken for a repeat.

**Fix.** The very date until which a version was current chooses it, whatever earlier runs did. A duration never does, since its edge may fall on such a date by chance when an interrupted run is repeated.
To set the mark after a first choice too would have missed a first run with any other date, such as one just before a purge.

**Cost.** None. The mark is still stored, since records lose no fields, but nothing reads it.

**Tests.** `a_versions_date_chooses_it_whatever_was_chosen_before`, and [the script](../../tests/regression/versions/undelete-refuses-a-second-choice-by-date.py).
