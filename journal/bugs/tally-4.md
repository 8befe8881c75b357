# tally-4: a listing of versions gives a false size while nodes are away

**Found by** an independent check of recorded histories, on 2838975a. It met this while the whole fleet was starting again.

**How it shows.** Too few of a noncurrent version's nodes are up to read it. An ordinary `ListObjectVersions` gets 200, and shows the version a byte too long, as `GLACIER`, and with no ETag.
Once the nodes are back it is listed rightly. An inventory that was taken meanwhile is wrong, and nothing says so. No harm to a particular tool was looked for.

**The promise.** s3.md: a page of a listing that has a lost object gets 503. It gives the false size only for a key with `-rescue`.

**Cause.** `lost_in` (`s3/src/listing.rs`) refuses a page only for a current version, but marks every lost one as it would for a rescue.

**Fix.** Only a rescue is shown a false size. Anybody else gets a noncurrent version's true size and ETag. To refuse the page would leave no way to find the ID of a lost version, and remove it.

**Test.** CI runs [a-listing-of-versions-gives-a-false-size-while-nodes-are-away.py](../../tests/regression/s3/a-listing-of-versions-gives-a-false-size-while-nodes-are-away.py).

**Cost.** None.
