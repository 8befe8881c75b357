# herald-1b: `put` skips a file whose blob has rotted unseen

Lost. **Found by** an independent test of the fix of [herald-1](herald-1.md).

**How it shows.** A blob's slivers rot on over 2f shards, and nothing has read them since. `put` of the same file sends nothing, and exits with 0. Every read then gets 503. An S3 copy of the object is confirmed likewise.

`put --to` of a small file under a new key does meet the rot, since the gateway reads the blob for its MD5. It is then told to "upload it again" for 30 s, doesn't, and exits with 75. A second run restores the blob.

**The promise.** 2: `put` exits with 0 only if every file is saved whole.

**Cause.** `put` skips the bytes of a blob whose health is good, and `Client::health` and `Client::examine` go by the nodes' indexes.

**Fix.** Before `put` skips a file, it asks for the blob's health with `read=true`. The nodes then read the blob for up to 5 s, so their indexes know of the rot, and `put` sends the bytes.

**The second fix.** That left rot in the part that the nodes didn't reach, which on hard disks is most of a master, and the page's "already there". We had seen only two ways, to wait in one request or to send the file again. The third is many requests.
`health?read=true&from=N` answers with `read_to`: how far n − f shards have just read every stripe. `put`, `mirror` and the page follow that to the end. If it stands still for three or four requests, or shows damage, they send the file.
A request reads 4 stripes, and twice as many at each step until a second is up, so no step outlasts its timeout on disks of any speed.

**Cost.** The nodes read all that a repeated run skips: 1.6 times its size on the grid. None of that crosses the network.

**Left.** A copy and an undelete go by the indexes. They only add a name, and nobody deletes a file on their word.

**Tests.** `unseen_rot::`, `a_file_whose_blob_has_rotted_is_sent_again`, and [the script](../../tests/regression/disks/put-skips-a-file-whose-blob-has-rotted-unseen.py).
