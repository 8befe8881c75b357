# suspect-1: a late try was stored after its retry and a later master

**Found by** an independent test.

**How it showed.** A first try came 4.5 s late, and another put passed it. It became a version between the master and that put. Once that put was removed, the draft was current.

**Cause.** A passed upload was not tested for lateness, and went just before the *last* put that had passed it. The second half needs no late try: any slow upload went between two later puts.

**Fix.** A passed upload that was late already at its first byte gets 400. A 503 would have a waiting client send it again as the newest. Any other goes under the *first* of the 100 newest versions that passed it.

**Tests.** `test_a_try_that_was_late_before_another_put_passed_it` and `a_passed_upload_goes_under_every_put_that_began_later`. [The model clients](../one-place-for-each-write.md#the-generated-test) find it in 0.3.0.

**Cost.** One query for a passed upload in a bucket with versioning.

**Left.** An upload still goes between a copy or a conditional write and a plain put, if both began after it. The history is linearizable, and every version is kept.
