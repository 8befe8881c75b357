# week-2: a node stayed sick after its dead disk was swapped

**Found by** an independent test of an operator's week.

**How it showed.** The new disk stayed empty until the whole machine was restarted.

**Cause.** A node keeps the directory that it has locked.

**Fix.** `fleet up` restarts a node once its disk has been unmounted and another is mounted there. A bare or covered mount point restarts nothing.

**Test.** `scripts/repros week-2`.

**Cost.** It reads the list of mounts every 2 s for each node.
