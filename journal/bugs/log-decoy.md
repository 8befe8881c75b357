# log-decoy: any request could have the access log name a key of its choice

**Found by** an independent test of the log's fixes.

**Seen.** A form that was posted with `?key=decoy` was refused, and logged under that key. A read of another object was served, and its line had that `key` too.

**Cause.** The log took `key` from every query.

**Fix.** It does so only for the four requests that take their key from there.

**Test.** `the_access_log_names_objects_that_are_not_in_the_path`.

**Cost.** None.
