# disks-5: a hard disk that had met a quota never gave deleted space back

**Found by** an independent test of a node under faults of its machine.

**Seen.** A node stored 84 MB where it had 250, and still took all 268 MB, also after a restart. Uploads went on getting 503.

**Cause.** Only `statfs` said whether space was short, and it shows no quota. So the remedy was always to rewrite a file, which needs room.

**Fix.** Space is also short from any write that finds no room, until slivers are written again. The garbage is then punched out.

**Test.** `a_hard_disk_that_has_met_a_quota_gives_deleted_space_back`.

**Cost.** None. The collector still goes by `statfs` and `--capacity`, so under a quota it waits out `--delete-after`.
