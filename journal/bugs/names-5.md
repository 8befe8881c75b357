# names-5: a gateway that could list nothing, and couldn't say 404, stayed ready for reads

**Found by** an independent test of the clients.

**How it showed.** Drop one gateway's packets to two of ten nodes, and wait 20 s, with `--dead-after 3s`. `ListObjectsV2`, `ListBuckets`, a `HEAD` of a missing key and `GET /v1/blobs` get 503, and `/readyz/reads` is 200. `/readyz` fails, and `status` warns, but only of uploads.

**Cause,** as the code then was. crates/client/src/readiness.rs, `judge`, asks for n − 2f shards. A denial needs all but f of those that aren't dead (testimony.rs, `Need::Denial`), and these nodes never die, since the coordinators hear them.

**The same mistake.** By reading, `references`, `ListParts`, a native 404 or 410, and `DeleteBucket`. words-7 is the same check, wrong for other reasons.

**Fix.** Both checks also ask whether the nodes that the gateway reaches are enough for a hearing.

**Test.** `a_gateway_is_ready_only_for_what_the_nodes_would_do`, and `scripts/repros names-5`.

**Cost.** `/readyz/reads` fails only once that has lasted twice `--dead-after` ([names-5b](names-5b.md)).
