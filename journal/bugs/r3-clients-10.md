# r3-clients-10: if only the copy had versioning, the mirror deleted again what an editor had undeleted

**Fixed. Found by** an independent test.

**How it showed.** An editor removed the marker of a deletion that had been passed on. The next run added one again.

**Cause.** With no marker at the original, a deletion skipped the check of what had been removed at the copy.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). Any step that changes what a key shows first checks the copy's removals. The undelete can be mirrored back, since the marker's event says that the deletion had been seen.

**Tests.** `test_an_undelete_stays_if_only_the_copy_has_versioning_and_can_be_mirrored_back`. The histories of `no_edit_at_either_site_is_undone_*` draw its kind.
