# ten-names: a search of the reads by name can miss a download (open)

**Found by** an independent [check of the promises](../promise-checks.md#030), on 37c2e275.

**How it shows.** Sixteen keys had the same bytes, and `shardtide get s3://…` fetched two of them. The record had one read, "by its ID", of two requests, with ten of the names and no version.
So a search by one of the other six finds nothing, whichever key was asked for, and a search by any of the ten finds a read that may have been of another.

**Cause.** The commands fetch an object by its content ID. A read by ID gets up to `Read::MOST_NAMES` of the blob's names when it is saved (`ledger/src/reads.rs`). S3's reads, links and ZIPs have their own name and version.

**What would end it.** `get` could send the name that it has looked up, for the gateway to check and record. That was not built. Meanwhile a search by the content ID misses nothing.

**Test.** It has none.
