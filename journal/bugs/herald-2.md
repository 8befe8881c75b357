# herald-2: `undelete --since` and `events --since` miss a delete that waited for the ledger

Wrong. **Fixed. Found by** an independent test of the events.

**How it shows.** A folder is being deleted when its gateway's link to the coordinator stalls for 9 s. Another gateway goes on listing the keys whose deletes are on their way. Those take effect, and are confirmed, when the link recovers. `undelete --since` a moment at which they were still listed leaves them deleted, and exits with 0. `events --since` leaves their deletes out. It hit 3 to 9 of 300 keys in each run.

**The promise.** `undelete` "goes by what a `GET` of the key gave, and when", and `--since` brings back the version that the key had then. 0.2.0's D9 and E4.

**Cause.** A gateway dates an edit before it sends it (`Dates::date_order`), and the ledger takes that for the date of the removal and of the event (`Txn::date`), however long ago it was. A new version's own date is already brought forward, by `ReportedDate::soon_after`, but only by up to a minute.

**Fix.** An edit has one date for when it takes effect, which its removals, new versions, markers and events all get. That is the coordinator's date, as gateways have corrected it.
The gateway's stands if the coordinator's is earlier, or later by a minute more than the ledger's clock has run since the edit's key was issued. Locks keep the gateway's. [sexton-1](sexton-1.md) took that minute from a clock that no gateway has checked.

To add the ledger's time to the gateway's date was weighed. That clock stands still in a failover, and a key can be older than its edit, which would date a removal after its own answer.

**Cost.** A coordinator whose clock is under 2 s fast, which gateways don't correct, now dates removals late by that much, as it did new versions.

**Test.** [The script](../../tests/regression/versions/undelete-since-misses-a-delete-that-waited-for-the-ledger.py).
