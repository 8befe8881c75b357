# page-replace: Replace failed for a file whose upload had been overtaken

**Found by** the browser tests of what had not been tried.

**Seen.** Somebody saved the same name while a large file was being sent. **Replace** then said "the key has other bytes from an upload that began later", and only **Try again** saved it.

**Cause.** The page resumed its old upload, which may not replace a later one.

**Fix.** It begins anew if an upload that it has resumed is refused, as for [page-8](page-8.md). It still replaces only the file that was shown.

**Test.** `an_upload_that_is_discarded_or_overtaken_before_its_completion_is_not_saved`.

**Cost.** None.
