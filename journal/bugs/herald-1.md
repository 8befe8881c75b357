# herald-1: an upload over unseen rot is confirmed, and can't be read

Lost. **Found by** an independent check of the promises against a record of clients' requests.

**How it shows.** A blob's slivers rot on over 2f shards, and nothing has read them since. An editor uploads the same bytes, by ID or under any name, and is told that they are saved. Every read then gets 503. All nodes took the new copy, and nothing failed during or after that upload. Had a read or a scrub met the rot first, the upload would have restored the blob.

**The promise.** 1: success means that the blob is saved. Also 0.2.0's H5: a put is never acknowledged on the strength of a rotten copy. The rot itself is beyond f, and a claim of promise 8 asks that the nodes "know what they lack", but promise 1 has no such condition. With rot on fewer shards the upload is confirmed with that much less margin.

**Cause.** `Client::choose_copy` keeps a duplicate's old stripes if the nodes' indexes list them, and drops the fresh ones. It reads no byte of the old.

**Fix.** None yet. The holders could verify the old slivers before the fresh ones are dropped, or the fresh ones could take their place.

**Test.** [The script](../../tests/regression/disks/an-upload-over-unseen-rot-is-confirmed-and-unreadable.py).
