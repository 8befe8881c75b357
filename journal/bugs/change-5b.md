# change-5b: the bound has no time for each stripe

**Open.**

**How it shows.** On the grid, on four busy cores, rebuilding 4,000 small blobs took about 30 s, of a bound of 15 s.

**Cause.** The bound counts only bytes, and each small blob takes a call to each survivor. [change-5](change-5.md) has what was tried.

**A fix to try.** Give `Usage` each volume's count of stripes, and `Fleet::pace` a time for each.

**Test.** `the_bound_has_a_millisecond_for_each_stripe`. It shows the cause, since the late change takes a busy processor.
