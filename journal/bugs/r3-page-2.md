# r3-page-2: on the editors' page, an upload that a quota refuses blocks itself and others

Hang. **Open.** An independent test found it in 0.3.0.

**How it shows.** A token with a quota of 80 MB adds a file of 100 MB. It is refused, and 66 MB of its parts stay. With the quota raised to 130 MB, Try again is refused too. A `write` token can discard the unfinished uploads, though nothing suggests that. An `upload` token is stuck for a week.

**Cause.** Each try begins another upload, and the earlier ones still count.

**A fix, untried.** Resume the refused upload, or abort it.

**Test.** None. It was seen by hand, in Chromium.
