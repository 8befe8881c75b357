# r3-clients-5: the mirror wiped tags that an editor had set with a put or a copy

**Fixed. Found by** an independent test.

**How it showed.** An editor at the second site set tags with `CopyObject`. The next run put the old ones back.

**Cause.** With no `tag` event at the copy, the tags passed for a mirror's.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). Tags are replaced only if the original has had them, on that version.

**Tests.** `test_tags_that_came_with_a_put_stay`. The histories of `no_edit_at_either_site_is_undone_*` draw its kind.
