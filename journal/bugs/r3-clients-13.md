# r3-clients-13: the mirror removed an editor's delete marker at the second site

**Fixed. Found by** an independent test.

**How it showed.** A file had once been deleted and brought back at the first site. An editor later deleted it at the second, and `mirror --delete` removed that marker.

**Cause.** One old removal of a marker doomed every marker of the key, and markers were not checked.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). A marker is removed only if it came from the original, or the original has had it.

**Tests.** `test_an_old_removal_of_a_marker_takes_no_editors_marker`. The histories of `no_edit_at_either_site_is_undone_*` draw its kind.
