# fresh-copy: a copy of a new object is refused just after all nodes have restarted

**Open.** A wrong refusal, with no loss. **Found by** `nodes_with_one_thread_are_not_silenced_by_slow_reads_of_the_cache`, in about one run of ten, on a3d90465 too.

**How it shows.** All four nodes restart. Within 3 s an object is put, and then copied into a part. The copy gets 503, with a message that blames a delay or a retry.

**Likely cause.** Until the restarted nodes can vote, the gateway can't rule out that it was paused (rule 9). So it dates the copy by the last stamp that it heard, which is from before the source's put.
Nobody has tried whether a quick rolling restart does the same.

**Test.** None is expected to fail, since the order hasn't been forced. That test waits about 6 s at most for the refusals to end. Delete `SlowCopyAfterRestart` with the fix.
