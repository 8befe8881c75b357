# admin-2: an interrupted local command left processes that nobody knew of

**Found by** an independent test of the operator's tools.

**Seen.** `local down` didn't stop them, `local up` didn't start them again though they had shards, and a rebuild failed on them.

**Cause.** Their pids were saved only after the last had started.

**Fix.** Each [waits for a line](../../crates/shardtide/src/local/launch.rs) that is sent once the pids are saved, and ends if that never comes. That holds for SIGKILL too.

**Test.** `a_local_command_that_is_killed_leaves_no_process_that_the_directory_lacks`.

**Cost.** Local clusters need `/bin/sh`.
