# page-back: Back after Sign out showed a page that was still signed in

**Found by** the browser tests of what had not been tried.

**Seen.** An editor went from the files to the console, signed out there, and pressed Back. The files were shown as before, with all their buttons.

**Cause.** The browser revives a page with its scripts' state, which has the S3 key. Signing out cleared only the token, and reloaded only its own page.

**Fix.** A page that is revived with another token than it was left with empties itself, and reloads.

**Test.** `going_back_after_signing_out_shows_no_page_that_is_signed_in`.

**Cost.** None.
