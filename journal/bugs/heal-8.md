# heal-8: `put` exited with 3 if its upload expired under a part

**Found by** an independent test of the core.

The page of [clients-5](clients-5.md) has how it showed, its cause, its fix and the cost.

**Test.** `an_upload_does_not_expire_under_a_part_that_has_just_begun`.
