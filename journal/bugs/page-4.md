# page-4: a double click on an earlier version's Bring back left another version current

**Found by** an independent test of the pages.

**Seen.** The file ended with the bytes of a neighbouring row.

**Cause.** The dialog was drawn again between the clicks, with another version in that place.

**Fix.** The guard of [page-1](page-1.md).

**Test.** `a_double_click_on_an_earlier_version_leaves_that_one_current`.

**Cost.** None.
