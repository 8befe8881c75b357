# A10: a gateway without the ledger served deleted blobs for as long as that lasted

**Seen.** A gateway serves what it has looked up while its calls to the ledger fail. That included a blob that had been deleted, however long ago, until the nodes gave up its slivers.

**Cause.** Nothing but a lookup takes a blob out of the cache. A time limit would not do, since reads must outlast any outage of the ledger.

**Fix.** The nodes follow the ledger too. Before it falls back on its cache, a gateway asks a few whether the blob's first stripe is garbage (rule 2), and answers 503 if one says so.
It is not 410, because only the ledger may deny a blob.

What is left: nodes that are cut off together with the gateway know no better, and nothing on that side of a partition can.

A stripe is garbage only once its extent has closed, which an older upload that is still open puts off. So a node also remembers the stripes that it has seen dropped from open extents
(`a_dropped_stripe_is_called_garbage_though_an_older_upload_keeps_its_extent_open`). It misses one that came and went between two heartbeats, or before it restarted. That matters only
if all three nodes miss it, with a grace period that is shorter than an upload.

**Test.** `without_the_ledger_a_gateway_finds_what_it_has_looked_up_unless_that_is_deleted`.

**Cost.** A new call, `IsGarbage`. Without the ledger a read takes one more round trip, or a second if the nodes asked are silent. A blob that has been deleted and uploaded
again since the gateway last looked gets 503 there until the ledger is back.

**An independent check** tried to get a live blob denied or refused. No node's word gives 404 or 410, and a node that lags or is loading finds too little garbage.
But a node that had seen the ledger go back called the forgotten stripes garbage, so a certified blob got 503. It now says so only while it would delete by that ledger
(`a_stripe_that_the_ledger_has_forgotten_is_not_called_garbage`). What is left above is within the promise as it stood, which excused any time for which the ledger fails.

A second check read the memory of dropped stripes, and found no fault: a stripe that is live again leaves it, and so does one whose extent closes.

**The first second.** A gateway also trusted a lookup for a second, so it served a blob that another request had just been told was deleted.

| option | why not |
| --- | --- |
| Ask the ledger for every read | A transaction for each range of a player. |
| Hold each 410 until the deletion is a second old | A tombstone has no time, and a transaction's time is from before its commit. With one time for the whole ledger, every 410 waits during a bulk of deletions. Listings would still say it early. |
| **Don't trust what may go** | Chosen. |

A lookup now says whether the blob is in its grace, and such a one is looked up at every read. A blob [goes](../../crates/ledger/src/in_grace.rs) only if its grace began before a transaction that the coordinator saw committed over a second ago.
So every lookup that could be trusted has expired by then, by durations alone. No answer waits, and deletions flow as fast as before, a second or two later if the grace is zero. A lookup costs one more read of an index.
The test is `a_blob_that_is_said_to_be_deleted_is_not_served`.

**What is left** is a gateway that can't reach the ledger, and whose nodes know no better. It can't tell a deletion from an outage, in which [it must serve](../../docs/guarantees.md#the-ledger).
