# E7: deleted bytes stay on hard disks, and behind an open upload

**Breaks no promise.** The brief promises no erasure. The guarantees promise that space comes back, and it does.

**On a hard disk** up to a ninth of what is stored may be deleted bytes that wait for compaction. They count as free in all that a node reports, and under 3% free they go at once, so they refuse no upload
(`a_disk_that_stays_full_can_be_emptied_a_stripe_at_a_time`). The log is a fixed cost, of up to 1 GB, which later uploads write over. So a check of deleted bytes is right to leave it out.

**An open upload** holds back the garbage of other abandoned uploads in the next 1,023 extents of its lease. The promise has had that condition from the start. It ends when the upload's extent is full,
or the upload ends or expires (`an_abandoned_upload_outlives_its_gateway_and_then_expires`).

The third part of E7, a node that keeps restarting, was a bug: [E7c](E7c.md).
