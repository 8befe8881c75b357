# suspect-4: a put that had waited landed in a new bucket of the same name

**Found by** an independent test.

**How it showed.** A gateway was cut off from the coordinators. Its put's bucket was deleted and made again, and the put then got 200 in the new one.

**Cause.** A write's subjects leave its bucket out.

**Fix.** A write gets 404 if its bucket was deleted over a second after its call's first byte, and 503 if that may have been since it was last known to be wanted. The bucket's note would not do, since rclone's needless `CreateBucket` renews it all the time, so this reads the row of the deleted bucket.

**Tests.** `no_write_lands_in_a_bucket_that_was_made_since_it_came`.

**Cost.** One more row is read for each write, in the round trip that it had. An upload gets 404 if its bucket is deleted and undeleted meanwhile.

**Left.** That row goes when the grace period ends, so this holds only for a write that takes less long.
