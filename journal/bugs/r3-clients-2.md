# r3-clients-2: pruning an old version at the first site removed what an editor had restored at the second

**Fixed. Found by** an independent test.

**How it showed.** An editor at the second site saved an earlier cut again. The first site pruned its version of that cut, and `mirror --delete` removed the editor's too.

**Cause.** One removal doomed every version with those bytes, and counted as the original's moving on from them.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). A version is removed only if the original has had that very version.

**Tests.** `test_pruning_removes_no_editors_version_with_the_same_bytes`. The histories of `no_edit_at_either_site_is_undone_*` draw its kind.
