# undo-1: `mc undo -r` deletes the files that it should bring back

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** After `mc rm -r`, it removed each marker and then each key's newest version.

**Cause.** `s3s` writes a page's markers and versions as two lists, and mc takes each run of a key for a whole history.

**Fix.** The gateway writes the page itself, in one order.

**Test.** `test_a_page_has_versions_and_markers_in_one_order`.

**Cost.** None.
