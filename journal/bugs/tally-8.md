# tally-8: a grace runs out while full disks refuse `undelete`

**Found by** an independent check of recorded histories, on 2838975a. 0.2.0 doesn't have it.

**How it shows.** Another program fills the nodes' disks to the last byte. A master is deleted by mistake, among enough keys to use up the room that is kept for edits.
`undelete` exits with 75 for as long as the disks stay full. If that outlasts the grace, the master is gone for good. The script shortens the grace to 15 s.

**The promise.** Promise 19: "Within the grace period a deletion or overwrite can be undone". Promise 17: "Full disks lose nothing."

**Cause.** By reading: since the fix of [audit-3](audit-3.md), hidden versions are listed only once the nodes have stored every edit, which full ones can't. So `undelete` never reaches its own edit, which 0.2.0 made in spite of its 75.
But a full node [stops no grace](../grace-pauses.md).

**Test.** [a-grace-runs-out-while-full-disks-refuse-undelete.py](../../tests/regression/versions/a-grace-runs-out-while-full-disks-refuse-undelete.py).
