# page-9: a file that changed during its upload was blamed on permissions

**Found by** an independent test of the pages.

**Seen.** The page showed the browser's message, and Try again never worked.

**Cause.** A browser reads a file only as it was when it was chosen.

**Fix.** The page says to add the file again, and has no button for it.

**Test.** `a_file_that_changes_during_its_upload_is_to_be_added_again`.

**Cost.** None.
