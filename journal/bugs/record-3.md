# record-3: delete markers come first in a page

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** An old marker came before its key's current version.

**Cause.** That of [undo-1](undo-1.md).

**Fix.** The same.

**Test.** `test_a_page_has_versions_and_markers_in_one_order`.

**Cost.** None.
