# simulator-7: an upload was refused within f, because a slice came back while it was being dropped

**How it showed.** One fresh seed, 9200145, on the branch that mended [change-8](change-8.md). An upload got 503 while one node couldn't be called and another "kept too few".

**Cause.** The second had released a slice two epochs before, and was deleting it when a switch gave it back. While a step of that is under way it acknowledges nothing of the slice, and so counted as one more failure.

**Fix.** Such a put waits for the step to end, and is written then.

**Test.** `a_put_for_a_slice_that_comes_back_waits_for_the_step_that_is_dropping_it`.

**Cost.** That put takes one step of garbage collection longer.

**An independent check** found nothing, by reading. A put from an old epoch doesn't stop the release, but gets its turn in the pause between two steps.
