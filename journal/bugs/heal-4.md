# heal-4: a released copy that turned up late was never copied, and kept a loss from counting as one

**Found by** an independent test of the core.

**Seen.** After a growth and a power cut that lost blobs, old nodes with released copies booted 12 s after their successors. A change with a bound of 14 s never finished, and waited for nodes that were well.

**Cause.** After 3 s of stall a repair took copies only from previous holders, and a lost stripe stalls for ever. But no stripe counts as lost while any node offers a copy. So it was neither copied, nor rebuilt, nor lost.

**Fix.** Every offer gets one try in each pass, as previous holders' did.

**Test.** `a_repair_that_has_long_stalled_tries_a_released_copy_that_turns_up`.

**Cost.** A node that offers a copy and doesn't deliver holds a stalled pass up for one call.
