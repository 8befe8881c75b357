# page-8: an `add` token was told to resume another token's upload, and was then refused

**Found by** an independent test of the pages.

**Seen.** The file was not saved until Try again.

**Cause.** The page took any upload whose parts matched.

**Fix.** If a resumed upload gets 403, the page begins a new one.

**Test.** `an_add_token_begins_anew_where_another_tokens_upload_has_stopped`.

**Cost.** None.
