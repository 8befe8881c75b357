# r3-clients-9: mirroring back put a withdrawn cut over the first site's master

**Fixed. Found by** an independent test.

**How it showed.** The first site saved a bad cut, and restored its master. The mirror was cut off after the bad cut, and the run the other way made that current at the first site.

**Cause.** The mirror's own late overwrite at the second site passed for an editor's moving on from the master.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). The restored master is a version that the second site has never had, so it stays.

**Tests.** `test_nor_a_withdrawn_cut_that_an_interrupted_run_has_left`. The histories of `no_edit_at_either_site_is_undone_*` draw its kind.
