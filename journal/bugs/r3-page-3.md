# r3-page-3: on the editors' page, a session that ends during an upload hides the failure

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** 200 files are dropped just before a signed-in person's session ends. The page shows the form to sign in, and afterwards a folder of 64 files with no list of failures. With a pasted token the list survives.

**Cause.** Not traced. The list of uploads seems not to outlast the visit to the issuer.

**A fix, untried.** Keep the names of the unsaved files across a sign-in, and show them.

**Test.** None. It was seen by hand, in Chromium.
