# ruin-4: flash that has lost its log and its slice files, and is over half full, never heals

**Found by** an independent test of the fixes to the store.

**Cause.** Nothing of a `log-N` that is [set aside](../doubts.md) is freed until every entry has been read. The ruined ones can go only with their replacements, and those have no room.

**Open.** No data is lost, but the node counts against f until its directory is emptied.

**A fix that was tried** let a sliver that had been doubted for `--delete-after`, and had no entry, hold nothing back. That [destroyed sound slivers](ruin-6.md), and was undone.
Another would lift the refusal only on a disk that has refused a write for lack of room, and only while none of those stripes is lost.

**Test.** `scripts/repros ruin-4`, which is expected to show it.
