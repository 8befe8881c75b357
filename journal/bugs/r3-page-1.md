# r3-page-1: the editors' page overwrote a file with no Replace

**Found by** an independent test in Chromium.

**How it showed.** An editor signed in with the role `upload`, and was then given `write`. Without a reload, a file of an existing name was "saved", and had replaced the other.

**Cause.** For a token that can't read, the page sent no condition, and relied on the server to refuse an overwrite by the token's role. It went by the rights that it had seen at loading.

**Fix.** Every put and completion of the page has `If-None-Match: *`, or `If-Match` after Replace. After a 412 the page looks at the key whatever it believes of its rights, and reports a conflict if it may not.

Asking for the rights anew before each file was rejected: an upload can wait for half an hour, and the rights can change meanwhile.

**Cost.** An uploader who can't read, and adds a delivered file again, is told that the name is already there, where the page said that it was saved. So is one whose answer was lost. To tell equal bytes apart would take the object's ETag, and browsers have no MD5.

**Test.** `a_token_that_gains_the_right_to_overwrite_replaces_nothing_unasked`, in a real browser, with a small file and one in parts.
