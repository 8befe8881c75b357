# doubt-5: a relative `--data-dir` hid a late mount

**Found by** an independent test of the fix of [fleet-1](fleet-1.md).

**Seen.** Nodes ran in their mount points, with a relative `--data-dir`, and the disks were mounted afterwards. Uploads got 201 with a whole margin, and 503 after a restart.

**Cause.** The node looked its path up from its working directory, which was the covered one too.

**Fix.** It makes the path absolute when it starts.

**Test.** `a_data_directory_is_looked_for_from_the_root_as_the_next_start_would`.

**Cost.** None.
