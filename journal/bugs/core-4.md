# core-4: a full fleet deletes 99% of its bytes, and stays full for three days (open)

**Found by** an independent test of the core.

**It takes.** Plain use: large blobs among many small ones, and the default `--delete-after`.

**Trigger.** Ten nodes, with 600 blobs of 2 KB, and 28 of 12 MB, which fill them to 80%. Delete all the large ones, with a grace of 0, as the 503 advises.

**Seen.** The archive has 1.2 MB, and the fill is 77%. Two uploads later all are refused: "the fleet is 82% full [...] add nodes or delete blobs", with 25 MB live on 1 GB. The nodes have over 10% free, so they keep the bytes for the whole delay, and that is fixed when the cluster is created.

**Cause.** As [core-3](core-3.md). 28 stripes of 628 are condemned, so 4% of the bytes count as free.

**Why it is open.** No fix has been tried yet. Suggested, from reading: as for [core-3](core-3.md).

**Test.** `scripts/repros core-4` runs [its script](../../repros/core/deleting-large-blobs-frees-no-room-for-three-days.py), which is expected to show the bug.
