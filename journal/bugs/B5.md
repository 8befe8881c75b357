# B5: a rebuild stops the whole fleet, for days at 40 PB

**It breaks no promise.** The brief's promises are about nodes that fail, and changes. The guarantees assume a ledger that keeps what it has committed, and say that without one uploads and most reads get 503.
Of a rebuild they promise that it recovers every certified blob and can be resumed, and no time. Its first step at 6b9345b was to stop every process.

Serving from a ledger that is half rebuilt would deny certified blobs, which the brief does forbid.

The one to five days are [arithmetic](../ledger-rebuild.md), from ten million stripes on four nodes. So keep [synchronous standbys](../../docs/ledger.md#failover), which make a lost server a failover of seconds.

From version 13 only a ledger with no usable backup takes that long. Any other [catches up](../catching-up.md).

**An independent check** found no time promised for a rebuild, in the brief or the documents.
