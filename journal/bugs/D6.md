# D6: an upload waited 20 s for a hung disk, though other holders were back

It takes more than f, for a moment.

**Seen.** Some holders fail a stripe, so its quorum needs one whose disk hangs. They come back, or a change replaces them, and the upload still waited 20 s and then got 503.

**Cause.** A round asked each holder once, and ended only when over f shards had failed.

**Fix.** Whenever a round has had no answer for a second, it sends again to the holders whose calls failed. If the epoch has changed it ends, and the next goes to the new committee.

**Tests.** `an_upload_that_waits_for_a_hung_disk_goes_on_when_another_holder_is_back`, `an_upload_that_waits_for_a_hung_disk_goes_on_when_that_is_replaced`.
The judge's `bounded-stalls` no longer excuses such uploads.

**Cost.** While a stripe waits for slow holders, those that refuse it are sent it once a second. After a switch, holders that hadn't answered are sent it twice.

**The simulator's `RECOVERY`,** for which a fault still counts after its end, stays at 2.5 s, as it has always been. That is the longest that a link takes to come back:
1 s until a lost dial is sent again, half a second until its timeout is noticed if that comes first, and 1 s of backoff.

**An independent check** read it for a collapse, and found none. At most f shards are sent again, each has one call under way at a time, and a link that is down carries nothing. A round still ends within 20 s,
since a shard counts as failed until it is acknowledged. A holder that has answered is not asked again, so none counts twice, and the same put stores the same slivers. It was not tried on a saturated fleet.
