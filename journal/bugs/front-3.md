# front-3: any request can have the access log name a copy's source

**Found by** an independent test of the fix of [log-decoy](log-decoy.md).

**How it shows.** A scoped reader adds `?x-amz-copy-source=vault/ending.mov` to a plain read. Its line has the status 200 and that `copy_source`, so a search of the log for who has read that object finds it. Only `operation` shows that it was no copy. A request of the HTTP API is logged likewise.

**Promise.** [events.md](../../docs/events.md#the-access-log): "A copy's line also has `copy_source`".

**Cause.** `AccessLog::begin` (`gateway/src/access_log.rs`) takes it from the header or the query of every request, as it did `key`.

**Fix.** The line has it only if the operation is a copy.

**Test.** `the_access_log_names_objects_that_are_not_in_the_path`, and [the script](../../tests/regression/events/the-access-log-gives-a-plain-read-a-copy-source.py).

**Cost.** A copy with a bad signature has no `copy_source`, as it has no `operation`.
