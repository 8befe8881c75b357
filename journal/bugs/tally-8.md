# tally-8: a grace runs out while full disks refuse `undelete`

**Fixed. Found by** an independent check of recorded histories, on 2838975a. 0.2.0 doesn't have it.

**How it shows.** Another program fills the nodes' disks to the last byte. A master is deleted by mistake, among enough keys to use up the room that is kept for edits.
`undelete` exits with 75 for as long as the disks stay full. If that outlasts the grace, the master is gone for good. The script shortens the grace to 15 s.

**The promise.** Promise 19: "Within the grace period a deletion or overwrite can be undone". Promise 17: "Full disks lose nothing."

**Cause.** By reading: since the fix of [audit-3](audit-3.md), hidden versions are listed only once the nodes have stored every edit, which full ones can't. So `undelete` never reaches its own edit, which 0.2.0 made in spite of its 75.
But a full node [stops no grace](../grace-pauses.md).

**Fix.** The listing is given all the same, and says `is_unconfirmed`. So `undelete` makes its edit, which takes effect in spite of its 75. With nothing left to do it exits with 75 while that flag is set, so audit-3 stays fixed.
To stop graces on full disks instead would keep such a fleet from ever freeing space. Nodes now also keep [far more room](full-delete.md) for edits.

**Cost.** The command of 0.2.0 doesn't read the flag. On such disks a large `undelete` stops at its first refusal, and has to be run again for the rest.

**Test.** [a-grace-runs-out-while-full-disks-refuse-undelete.py](../../tests/regression/versions/a-grace-runs-out-while-full-disks-refuse-undelete.py), and `scripts/repros tally-8b`, which waits for no grace.
