# read-all: a test read a blob that its own load had deleted

**Found by** `once_there_are_enough_racks_any_can_die`, which failed now and then on a slow machine. **The test was wrong.**

**How it showed.** "Every certified blob is readable at the end" broke, with a 410.

**Cause.** It is the only test that reads everything back while the load runs. It listed the blobs that nobody had released, and required each to be read. But the load releases its own blobs with no grace period,
and a request is on record only once it has ended. The history has the release, confirmed 0.7 s before the read began.

**Fix.** Blobs that the load may drop are still read, as its own reads are. The judge then allows a 410 only after a release, and in that test's period no refusal. All other blobs must be read, as before.
