# herald-1: an upload over unseen rot is confirmed, and can't be read

Lost. **Found by** an independent check of the promises against a record of clients' requests.

**How it shows.** A blob's slivers rot on over 2f shards, and nothing has read them since. An editor uploads the same bytes, by ID or under any name, and is told that they are saved. Every read then gets 503. All nodes took the new copy, and nothing failed during or after that upload. Had a read or a scrub met the rot first, the upload would have restored the blob.

**The promise.** 1: success means that the blob is saved. Also 0.2.0's H5: a put is never acknowledged on the strength of a rotten copy. The rot itself is beyond f, and a claim of promise 8 asks that the nodes "know what they lack", but promise 1 has no such condition. With rot on fewer shards the upload is confirmed with that much less margin.

**Cause.** `Client::choose_copy` keeps a duplicate's old stripes if the nodes' indexes list them, and drops the fresh ones. It reads no byte of the old.

**Fix.** `choose_copy` has the holders read and verify the old slivers, with the call that `fsck` uses. The old copy stays only if n − f shards have done so within 5 s. Otherwise the fresh one takes its place if it is safe, and readers turn to it. So sound bytes are never dropped for bytes that nobody has read.

Always keeping the fresh copy would be simpler. But every repeated upload would then move a blob under its readers, and after a restore of the ledger its backup would name stripes that are gone.

**Cost.** An upload of bytes that the cluster has makes the nodes read as much as it made them write, for at most 5 s. A large one on hard disks usually replaces the old copy.

`put` had the same mistake by another route: [herald-1b](herald-1b.md).

**Test.** [The script](../../tests/regression/disks/an-upload-over-unseen-rot-is-confirmed-and-unreadable.py).
