# life-6: a gateway never remembered a blob of many stripes, so it was refused when the ledger was away

**Found by** an independent test of a blob's life.

**How it showed.** In a scale model, upload one such blob, and read it three times. Kill the coordinator, and read it. 503 with the cause `coordinator`, though it is the only blob that the gateway has ever seen. One of 500 stripes is served.

**Cause,** as the code then was. crates/client/src/lookup.rs, `Found::new`. The cache is meant to hold 262,144 stripes, but `quick_cache` divides that among shards, more of them on more processors, and silently drops an entry that outweighs one shard. That fits the threshold seen: 128 shards of 2,048.

**The same mistake.** By reading, each ranged read of such a blob fetches its whole list of stripes from the ledger. And the cache's total limit, about 6 TB of blobs, is not in the promise either.

**Fix.** The cache has one shard, in which the largest blob fits. docs/guarantees.md gives its size.

**Test.** `the_largest_blob_is_remembered`, and `scripts/repros life-6`.

**Cost.** Lookups share one lock.
