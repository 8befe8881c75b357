# herald-1b: `put` skips a file whose blob has rotted unseen

Lost. **Found by** an independent test of the fix of [herald-1](herald-1.md).

**How it shows.** A blob's slivers rot on over 2f shards, and nothing has read them since. `put` of the same file sends nothing, and exits with 0. Every read then gets 503. An S3 copy of the object is confirmed likewise.

`put --to` of a small file under a new key does meet the rot, since the gateway reads the blob for its MD5. It is then told to "upload it again" for 30 s, doesn't, and exits with 75. A second run restores the blob.

**The promise.** 2: `put` exits with 0 only if every file is saved whole.

**Cause.** `put` skips the bytes of a blob whose health is good, and `Client::health` and `Client::examine` go by the nodes' indexes.

**Fix.** Before `put` skips a file, it asks for the blob's health with `read=true`. The nodes then read the blob for up to 5 s, so their indexes know of the rot, and `put` sends the bytes.

**Cost.** The nodes read what `put` has just hashed, for at most 5 s a file.

**What is left** is [store-11](store-11.md): rot in the part that they didn't reach, and under a copy, an undelete or the page's "already there". To wait for all of a large master on hard disks would take longer than a request may. To send it whenever that can't be done would send most masters again on every run.

**Test.** [The script](../../tests/regression/disks/put-skips-a-file-whose-blob-has-rotted-unseen.py).
