# E1: a previous holder forgot its rot when it restarted

**Seen.** A leaver finds rot in a copy that it keeps for its successor, and counts against f. After a restart it no longer did, and the margin was too high by its shards until the successor had healed.

**Cause.** The store dropped the sliver for good, but kept the list of damaged slices only in memory.

**Fix.** The record that forgets a sliver says whether that was for damage, and checkpoints have the list. The node dismisses a slice from it once the ledger says that it doesn't keep that for a successor.
The margin shows it again from the node's second heartbeat.

**Test.** `a_slice_that_has_lost_a_sliver_to_rot_is_still_known_after_a_restart`.

**Cost.** A field in two stored records, which older data directories need not have. A checkpoint after damage is dismissed. A node that restarts before that reports the same damage once more.

**An independent check** read the replay. Damage that a restart repeats makes the node count as failed only in the epoch of that restart, and is dismissed again. It found no fault.
