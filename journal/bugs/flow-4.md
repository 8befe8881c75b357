# flow-4: when disks hung, an upload waited 20 s and got 503

Broken promise. In 0.3.0. **Found by** an independent test.

**How it showed.** One node was dead, and the disks of a rack hung. An upload got 503 after 20.3 s, and the next one took a detour.

**Cause.** A node whose disk hangs still beats, and called its writes failed only after 20 s. The 5 s for which a stripe is tried again had run out in that one round.

**Fix.** A node says in its `Fitness` that a write has been stuck for 3 s. A round that lacks only up to 2f shards, and has had no answer for a second, has those nodes probed. Stuck nodes count as away for the choice of a volume, and not for `/readyz`. After a slow round has failed, the stripe waits 5 s for a detour. The same upload now takes 3.3 to 4.1 s.
At first only the calls that the store times counted as stuck, and 2 runs of 13 still took over 20 s. We take it that the disk had hung in a `stat`. Now a write that waits while the disk ends no call counts too, and none of 24 runs did.

**Test.** `scripts/repros flow-4`, which CI runs.

**Cost.** Disks that stall for over 3 s, with between f and 2f shards, now use up one of the epoch's four detours. An upload that fails after a slow round gets its 503 up to 5 s later.
