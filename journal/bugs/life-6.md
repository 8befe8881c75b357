# life-6: a gateway never remembers a blob of many stripes, so it is refused when the ledger is away (open)

**Found by** an independent test of a blob's life.

**It takes.** One ordinary fault, and a large blob: 2,100 stripes showed it on 32 processors. By arithmetic that is 48 GB from `put`, or 17 GB in the AWS CLI's parts of 8 MB. The documents allow 65,536 stripes.

**Trigger.** In a scale model, upload one such blob, and read it three times. Kill the coordinator, and read it.

**Seen.** 503 with the cause `coordinator`, though it is the only blob that the gateway has ever seen. One of 500 stripes is served.

**Cause.** crates/client/src/lookup.rs, `Found::new`. The cache is meant to hold 262,144 stripes, but `quick_cache` divides that among shards, more of them on more processors, and silently drops an entry that outweighs one shard. That fits the threshold seen: 128 shards of 2,048.

**The same mistake.** By reading, each ranged read of such a blob fetches its whole list of stripes from the ledger. And the cache's total limit, about 6 TB of blobs, is not in the promise either.

**Why it is open.** No fix has been tried yet. Suggested, from reading: build the cache with at most three shards, so that the largest blob fits in one. State the total limit in docs/guarantees.md.

**Test.** `scripts/repros life-6` runs [its script](../../repros/life/a-blob-of-many-stripes-is-never-remembered-for-a-ledger-outage.py), which is expected to show the bug.
