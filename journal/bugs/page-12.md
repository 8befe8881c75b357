# page-12: the same search missed a file that had arrived since

**Found by** an independent test of the pages.

**Seen.** The page said "No files here" until a reload.

**Cause.** A search only set the URL's fragment, and the same fragment fires no event.

**Fix.** Going to the present place lists it again.

**Test.** `the_same_search_finds_a_file_that_has_arrived_since`.

**Cost.** None.
