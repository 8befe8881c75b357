# herald-2: `undelete --since` and `events --since` miss a delete that waited for the ledger

Wrong. **Found by** an independent test of the events.

**How it shows.** A folder is being deleted when its gateway's link to the coordinator stalls for 9 s. Another gateway goes on listing the keys whose deletes are on their way. Those take effect, and are confirmed, when the link recovers. `undelete --since` a moment at which they were still listed leaves them deleted, and exits with 0. `events --since` leaves their deletes out. It hit 3 to 9 of 300 keys in each run.

**The promise.** `undelete` "goes by what a `GET` of the key gave, and when", and `--since` brings back the version that the key had then. 0.2.0's D9 and E4.

**Cause.** A gateway dates an edit before it sends it (`Dates::date_order`), and the ledger takes that for the date of the removal and of the event (`Txn::date`), however long ago it was. A new version's own date is already brought forward, by `ReportedDate::soon_after`, but only by up to a minute.

**Fix.** None yet. The ledger could add the time that has passed by its own clock since the edit's key was issued.

**Test.** [The script](../../tests/regression/versions/undelete-since-misses-a-delete-that-waited-for-the-ledger.py).
