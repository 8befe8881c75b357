# F1c: a node that is asked for help can answer with a forgery (open)

**How it shows.** A node that lies hands over a wrong sliver of its own shard, or spoils one that is being rebuilt: as a decoder, a maker of sums, the holder of a term, a Red Stuff helper,
or by claiming to have a copy of a lost shard. The new holder takes it, and the scrub and `fsck` pass it. No wrong byte is served, since reads check the root.
But the shard has failed without `status` knowing, and later changes copy the forgery on, until a read or a decode [meets it](A6.md).

Since [F1b](F1b.md) a liar reaches only its own shards, and slivers of which no previous holder gives a copy. Within f, that is at most f shards of a stripe in one change, unless it also floods previous holders
until they seem to have failed. Over several changes it adds up, and blobs can be lost. It takes malice and a secret that works. The brief's threat is "crashes and churn, not lying nodes", and the guarantees have always assumed that members don't lie.

**Cause.** A sliver's checksums are CRCs keyed by the root, which every node knows. The only hashes are of the payload, in blocks of 64 KiB.

**What was considered,** with the hashes that exist:

| | why not |
| --- | --- |
| Take the checksum from another node of the column | Red Stuff and sums do. But a CRC is linear, so four bytes of a forgery can be chosen to match any. |
| Check a sliver against the payload's hashes | Most slivers are smaller than a block, and parity is in none. It takes a decode: 800 times the traffic for each holder. |
| Have two nodes make each sliver, and compare hashes | Both would use the liar's term or symbol, and under Red Stuff a primary needs n − f helpers, so there is no second set. It doubles the reads that the bound allows for. A copy has one source. |
| Believe only the nodes that the roster names for a shard | That narrows the grid's exposure and not Red Stuff's, and gives up released copies as a last resort. They now come second. |
| After each change, have one node decode each stripe and compare every holder's hash | Sound, but the whole archive would cross the network each week. |

**What a fix needs.** A hash of each sliver, under a root that the gateway gives the ledger. That is a new format, and what is stored already would have to be encoded again.

**Until then,** retire a node as soon as its secret may be known to others.

**Tests.** `a_stripes_own_decoder_cannot_forge_a_sliver_that_is_being_rebuilt` and `a_leaver_cannot_hand_over_a_forgery` are expected to fail. Sums and Red Stuff's helpers were read, and not tried.
