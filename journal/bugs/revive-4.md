# revive-4: when the disks turn up, the second rebuild must give up either the old blobs or the new (open)

**Found by** an independent test of the fixes to the rebuild.

**Trigger.** Three disks don't mount, and the operator gives up. The empty mount points join, get shards and take uploads. Then the disks turn up.

**Cause.** `Nodes::at` refuses two directories of one name, so only one of each can be scanned. Even with no new upload, the real disks need `--abandon-volumes`, and every token is revoked.

**Why it is open.** No fix has been tried yet. Suggested, from reading: key the inventories by name and `DiskId`, and take the second directory for a source. At least document a way out (retire the mount points, or copy the new blobs out, first).

**Test.** `scripts/repros revive-4` runs [its script](../../repros/revive/a-second-rebuild-must-choose-between-old-disks-and-new-uploads.py), which is expected to show the bug.
