# revive-4: when the disks turned up, the second rebuild had to give up either the old blobs or the new

**Found by** an independent test of the fixes to the rebuild.

**Seen.** Three disks didn't mount, and the operator gave their blobs up. The empty mount points joined, got shards and took uploads. Then the disks turned up, and only one directory of each name could be listed.

**Cause.** A rebuild knew nodes by name.

**Fix.** It takes several directories of one name. The one that [has not retired](twice-4.md) stays, and it asks which if it can't tell. The others are read, as a retired node is, and stand for the shards that the memos give to their disks, but are no members of the new fleet.
So a stripe that can't be read without them is copied before the ledger is served, even in a volume that was given up. If that fails the rebuild stops, unless that volume was given up.

**Test.** `two_directories_of_one_name_are_both_read_and_the_operator_says_which_stays`. [Its script](../../tests/regression/rebuild/a-second-rebuild-must-choose-between-old-disks-and-new-uploads.py) now lists both, and names the mount points with `--retired`.

**Cost.** What only the second directories have is copied through the rebuild's one process, while the fleet is stopped. A rebuild that an earlier version began starts over.
