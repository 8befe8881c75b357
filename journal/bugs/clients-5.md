# clients-5: a resumed upload expired under its next part

**Found by** an independent test of the clients.

**How it showed.** `put` was resumed just before the expiry, and exited with 3.

**Cause.** Only a part's end put the expiry off, and `put` took the 404 for final.

**Fix.** A part's beginning puts it off too, in S3 as well. `put` begins again after a 404, and exits with 75 after a second.

**Test.** `an_upload_does_not_expire_under_a_part_that_has_just_begun`.

**Cost.** A read for each part, and a transaction if its upload has been idle for 2 s.
