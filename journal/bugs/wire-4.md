# wire-4: the console showed one blob's health under another's ID

**Found by** an independent test of the clients.

**Seen.** With a node frozen, an ID that was never saved was "readable".

**Cause.** Whichever answer came last was shown.

**Fix.** Only the answer to the newest look-up is, with its ID.

**Test.** `a_slow_answer_about_one_blob_is_not_shown_for_the_next`.

**Cost.** None.
