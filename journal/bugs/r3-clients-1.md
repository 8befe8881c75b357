# r3-clients-1: mirroring back brought deleted files back at the first site

**Fixed. Found by** an independent test.

**How it showed.** A file was saved and deleted between two runs. A run without `--delete` copied its version, and the run the other way made that current at the first site.

**Cause.** A removal counted only if it was later than the version's making at the source, and there the mirror had made it after the deletion.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). A deletion now gives way only to a site that has deleted the key too, or has seen the deletion. The key is reported.

**Tests.** `test_the_way_back_brings_no_deleted_file_back`. The histories of `no_edit_at_either_site_is_undone_*` draw its kind.
