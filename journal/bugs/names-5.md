# names-5: a gateway that can list nothing, and can't say 404, stays ready for reads (open)

**Found by** an independent test of the clients.

**It takes.** One ordinary fault: a gateway is cut from between f and 2f shards, whose nodes everybody else reaches.

**Trigger.** Drop one gateway's packets to two of ten nodes, and wait 20 s, with `--dead-after 3s`.

**Seen.** `ListObjectsV2`, `ListBuckets`, a `HEAD` of a missing key and `GET /v1/blobs` get 503, and `/readyz/reads` is 200. `/readyz` fails, and `status` warns, but only of uploads.

**Cause.** crates/client/src/readiness.rs, `judge`, asks for n − 2f shards. A denial needs all but f of those that aren't dead (testimony.rs, `Need::Denial`), and these nodes never die, since the coordinators hear them.

**The same mistake.** By reading, `references`, `ListParts`, a native 404 or 410, and `DeleteBucket`. words-7 is the same check, wrong for other reasons.

**Why it is open.** No fix has been tried yet. Suggested, from reading: fail `/readyz/reads` too if the nodes that this gateway reaches are not enough for `Fleet::hearing`.

**Test.** `scripts/repros names-5` runs [its script](../../repros/names/a-gateway-that-can-list-nothing-stays-ready-for-reads.py), which is expected to show the bug.
