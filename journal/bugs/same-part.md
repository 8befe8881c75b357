# same-part: after a gateway's pause, `put` sent parts that were already saved three times

No wrong answer. **Found by** `put_goes_on_through_another_gateway`, which had failed twice on a crowded machine, and was taken for a race in the test.
Under `scripts/stress` it failed 7 runs of 22.

**How it showed.** A gateway saves a part and dies before its answer arrives. `put` turns to another, which has just been thawed. That one reads all 24 MB, and answers 503, "the request was held up or is a retry".
It does so again a second later, and takes the third try. So the second gateway got up to 11 parts of a file of nine.

**Cause.** For a few seconds after a pause, a gateway has to take each request for as old as the pause. The part had been saved since then, so the new one counted as overtaken.
S3's SDKs escape this by their calls' IDs, but `put` gives its parts none, "since a part's bytes never differ". The coordinator didn't know that.
On a calm machine the test's line stalled before any part's answer was on its way, so no saved part was sent again.

**Fix.** A part that has the same hashes as the saved one undoes nothing, and is taken however late it may be. One with other bytes is still refused.

**Test.** `a_part_that_may_be_late_is_refused_only_if_it_has_other_bytes_than_the_saved_one` gives the old stamp itself, and fails every time on 8a78b3d5. The test that found it is unchanged.

**Cost.** The saved part's row, which the transaction reads anyway, is decoded once more.
