# r3-clients-18: once an editor's tags had been mirrored back, the first site's next tags were not copied

**Fixed. Found by** an independent test.

**How it showed.** Both sites had the editor's tags. The first tagged the object again, and the key failed for good.

**Cause.** Tags were refused whenever an editor had been the copy's last tagger.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). Each edit of tags has an ID, which the event of the next one names. The way back no longer needs `--overwrite` for tags.

**Tests.** `test_tags_go_back_and_forth`. The histories of `no_edit_at_either_site_is_undone_*` draw its kind.
