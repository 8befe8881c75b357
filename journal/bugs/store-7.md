# store-7: a flash directory that was opened as `hdd` stopped repairing whenever it deleted

**How it showed.** A repair waited 30 s behind the removal of 1,200 stripes, against 0.1 s otherwise.

**Cause.** Repairs wait for the reclaimer, which examined four records a turn, and on a hard disk turns are 100 ms apart.

**Fix.** The reclaimer works through that pause. It stops when the next turn is due, so uploads wait no longer than they did.

**Test.** `a_release_does_not_stop_repairs_after_a_change_from_flash_to_hdd`.

**Cost.** While a real hard disk has holes to punch in its log, it punches them back to back, beside editors' reads. That takes a change of kind, or under 3% free.

**An independent check** read the reclaimer's loop for a way to starve uploads or never to end, and found nothing.
