# fresh-copy: a copy of a new object was refused just after all nodes had restarted

A wrong refusal, with no loss. **Found by** `nodes_with_one_thread_are_not_silenced_by_slow_reads_of_the_cache`, in about one run of ten, on a3d90465 too.

**How it showed.** All four nodes restart. Within 3 s an object is put, and then copied into a part. The copy got 503, with a message that blamed a delay or a retry.

**Cause.** The first node to return was one whose date the gateway had not yet compared, so it couldn't rule out that the gateway had been paused (rule 9). That doubt lasted 3 s whatever followed.
Meanwhile the copy was dated by the last stamp before it, which was older than the source's put. In a rolling restart the other nodes go on voting, so it has no such moment.

**Fix.** The nodes that return later have dates from before the doubt. They now vote on all of that time, by the same rule as any vote, and a poll waits for them. If they rule out a pause, the doubt ends at once.

**Test.** `nodes_that_return_with_older_dates_end_that_doubt_unless_they_have_leapt` forces the order. The test that found it no longer waits for refusals to end.
