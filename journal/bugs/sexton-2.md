# sexton-2: after a repeated upload, a gateway can't serve a known blob in an outage

Promise. **Open. Found by** an independent test of the fix of [herald-1](herald-1.md), which caused it.

**How it shows.** One gateway has served a master. It is uploaded again through another, while over f shards take 5 s to read it. In the ledger's next outage the first gateway answers 503 for it.

**The promise.** [Promise 21](../../docs/guarantees.md#the-ledger): meanwhile a gateway still serves the blobs that it has already looked up.

**Cause.** `Client::choose_copy` replaces a sound copy that the nodes haven't read in time, and they delete it. Other gateways remember its stripes, and only the ledger could tell them of the new ones. A download that is under way turns to the new copy, if the ledger is there.

[The encrypted copy](../plain-blobs.md) replaces a plain one in the same way, on any disk, whether an upload or a rewrite brings it.

**Fix.** None. To keep a copy that nobody has read would bring back herald-1, which loses data.

**Test.** [The script](../../tests/regression/disks/a-repeated-upload-makes-a-known-blob-unreadable-in-an-outage.py).
