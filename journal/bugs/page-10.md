# page-10: a double click on Show more brought a deleted file back

**Found by** an independent test of the pages.

**Seen.** The 201st file came back, with no message.

**Cause.** The new rows put a Bring back under the pointer.

**Fix.** The guard of [page-1](page-1.md).

**Test.** `a_double_click_on_show_more_brings_nothing_back`.

**Cost.** None.
