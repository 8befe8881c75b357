# The record of reads

**The problem.** A studio's audit asks who fetched a master. Reads were only in each gateway's standard error, with the load balancer's address, and a link's use looked like its maker's own read.

## Where they are kept

A sequence's download makes 450 requests a second, so there may be ten reads for each edit, and a search goes back 400 days. None of these was built but the last; the figures are estimates.

| option | |
| --- | --- |
| each read an event | the search exists. But every read would pass through the ledger's lock and the nodes' record of edits, and take a commit number |
| batches as blobs, in a locked bucket | they outlast the ledger. But 20 gateways make 500,000 in 90 days at one each five minutes, each a read from hundreds of nodes, so a search needs an index in the ledger anyway. And every listing, count and `fsck` would have to leave that bucket out |
| **batches as rows, which gateways keep and send again** | no commit number, and no node is asked. A ledger that is lost with no backup gets back only what gateways still have |

A batch has up to 500 reads, and requests for the same thing count as one. A second table has a row for each token, blob and folder in each batch, by a hash. So any search is one range of one index, in the order of time.
A prefix is cut back to its last folder, four deep at most, and the batches are then filtered. A row for each key would have been out of that order.

**One rule brings a ledger up to date.** It takes a batch only if it has the gateway's batch before it. So it always has a gateway's batches up to some point, which the gateway finds by bisection from the end: one or two calls as a rule.
A gateway keeps no note of what it has saved, and a crash, a failover and a rebuild are all the same to it. Each file names the batch before it. If that has gone from both sides, the next says so, and every search shows the gap.

**A read is written as it begins,** since a master takes hours and a crash would otherwise hide it. So the record has the bytes that were asked for, and not those that were sent. A thread does the writing, and a read that finds its queue full is counted as missed.
A gateway whose disk refuses keeps 64 batches in memory.

**A read by ID has no name,** and `get` reads only so. A join at the time of the search would miss a name that has been deleted since, and a name that the client gives could be false. So the coordinator looks up to ten names up as it saves the batch, outside the lock.
A gateway's files are encrypted under the join secret. At first they showed names and IDs, which the test of what disks show found. The timings below are from before that.

A copy counts as a read of its source, or a copy to one's own folder would hide the trail.

## What it costs

Once each, on SQLite, in a lightly optimised build on a machine with ten times as much work as cores. Each read is of another object, in folders of 1,000.

| reads and objects | 100,000 | 1,000,000 |
| --- | --- | --- |
| saving them all from a gateway's files | 3.3 s | 42 s |
| bytes for each: in those files; in the ledger | 317; 186 | 320; 188 |
| `reads` of a key in a folder; of an ID; of one editor's 1,000 | 0.03; 0.02; 0.07 s | 0.02; 0.02; 0.05 s |
| `reads` of a prefix at the bucket's top, which goes through all its batches | 0.4 s | 4.9 s |
| `token revoke-link` | 0.03 s | 0.04 s |

What recording costs a read, and saving costs an upload, was not timed.

## Links

A link is known by 64 bits of a hash of its signature, in lower case. To revoke one revokes a token that is derived from that, so it reaches a gateway that is cut off, ends transfers and outlasts the ledger with no new code. It takes 40 bytes of the view for good.

The editors' page can play and download only through links. To let short links pass would have stopped no sharing, and `Sec-Fetch-Site` can be typed. Instead the page sets a cookie with a MAC by the S3 key, and a link that comes with it is its maker's own read.
`--no-links` is a guard against a habit: whoever has a token can still give that away.

A token's networks and its ban on links are part of its grant, so a narrowing [revokes its revision](rights.md). **Not built:** such limits for a group, so each person needs their own.
