# tiller-1: a forked job's put is confirmed, and placed under a value that ended before it began

**Found by** an independent test of the fix that caused it. 0.3.0 doesn't have it.

**How it shows.** A pyarrow worker forks for each job, so its jobs draw the same IDs. One is killed as it uploads. Three seconds later an editor saves the key, and three after that the job is run again.
The connection of its first try is reset, and its second gets 200. The key keeps the editor's value, and without versioning no name has the job's bytes.

**The promise.** A confirmed put is the key's value unless a later write replaces it. The known issue of [reused IDs](keys-1.md) leaves out the SDK for C++, and needs equal bytes. Here only the size is equal.

**Cause.** `start` in [first_tries.rs](../../crates/coordinator/src/first_tries.rs) gives any try but the first the beginning of an unfinished call with its ID, key and size.
It doesn't read `Note::of_reused_id`, though the gateway has just said by `doubt_id` that this ID may be another call's. So the put counts as begun before the editor's, and is passed.

**Fix.** A retry whose ID is in doubt must be last. So it is refused with 400 where it would have been passed, and the job's next run succeeds. Not to inherit the beginning would let a true retry replace the master, as in [suspect-2](suspect-2.md).

**Left.** The doubt goes by the `User-Agent`. A forked client of another name, whose earlier call never reached its commit, is still passed: see [keys-1](keys-1.md).

**Tests.** `test_a_retry_whose_id_may_be_that_of_an_older_call`, and [the script](../../tests/regression/retries/a-forked-job-is-confirmed-and-put-under-a-value-that-ended-before-it.py), in 10 s.
