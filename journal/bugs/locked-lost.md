# locked-lost: a lost version that is locked forbids maintenance

**Found by** the design of Object Lock, which noted it. It is open.

**How it shows.** After a loss beyond 2f, the margin stays negative until the blob is back or deleted. A lock for compliance forbids the deletion. So `maintenance` is refused, and nodes that may have a part of the blob don't retire, until the lock ends.

**What was tried.** `Assignment::is_lacking` was changed so that a slice which lacks only lost stripes doesn't count against f. `a_change_steps_past_a_lost_stripe_and_releases_only_previous_holders_that_were_asked` then failed, at its check that such a fleet is beyond f and in doubt.
Gateways go by that margin too, to look for lost objects. The change was undone.

A command to write the blob off was not built. A blob also counts as lost while its nodes are only off, so it would let an admin give up the last copy of a locked master.

**Workaround.** Upload the bytes again, under any name.

**Test.** `a_locked_version_that_is_lost_does_not_forbid_maintenance`, which is expected to fail.
