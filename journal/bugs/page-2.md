# page-2: a double click on Bring back also brought back the next file

**Found by** an independent test of the pages.

**Seen.** Two deleted files came back, with no message.

**Cause.** The list was drawn again between the clicks.

**Fix.** The guard of [page-1](page-1.md). The row also stays, and says "Brought back".

**Test.** `a_double_click_on_bring_back_restores_one_file`.

**Cost.** None.
