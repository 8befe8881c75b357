# wire-2: `put` exited with 0 for a file that was still growing, on a share that caches attributes

**Found by** an independent test of the clients.

**Seen.** It saved 51 of 55 MB.

**Cause.** The last look went by the cached size and dates.

**Fix.** Every look opens the file anew, and has its attributes fetched (`AT_STATX_FORCE_SYNC`). What the writer's machine has not yet sent to the share, no reader can see.

**Test.** `put_asks_a_share_anew_how_its_files_are`.

**Cost.** Four round trips to the share for each file.
