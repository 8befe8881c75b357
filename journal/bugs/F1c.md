# F1c: a node that is asked for help can answer with a forgery (open)

**A lying member is outside what is promised.** The brief's threat is "crashes and churn, not lying nodes", and at 6b9345b the guarantees began "Everything assumes that members don't lie".
Nor does the work on [nodes' secrets](F1.md) promise that a working node's slivers are true. This stays open because the harm is lost data. It takes malice and a secret that works.

**How it shows.** A node that lies hands over a wrong sliver of its own shard, or spoils one that is being rebuilt: as a decoder, a maker of sums, the holder of a term, a Red Stuff helper,
or by claiming to have a copy of a lost shard. The new holder takes it, and the scrub and `fsck` pass it. No wrong byte is served, since reads check the root.
But the shard has failed without `status` knowing, and later changes copy the forgery on, until a read or a decode [meets it](A6.md).

Since [F1b](F1b.md) a liar reaches only its own shards, and slivers of which no previous holder gives a copy. Within f, that is at most f shards of a stripe in one change, unless it also floods previous holders
until they seem to have failed. That is enough to make a blob unreadable, as measured below. Over several changes it adds up past 2f, and then the bytes are gone.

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
Or else random linear fingerprints of the slivers, compared before old copies are released. That keeps the format, but is a new cryptographic protocol, and needs a decoder that locates errors.

**Until then,** retire a node as soon as its secret may be known to others.

**Tests.** `one_lying_leaver_with_f_shards_makes_no_blob_unreadable`, `a_stripes_own_decoder_cannot_forge_a_sliver_that_is_being_rebuilt` and `a_leaver_cannot_hand_over_a_forgery` are expected to fail. Sums and Red Stuff's helpers were read, and not tried.

**An independent check** found that **one liar within f, in one change, with no other failure, makes blobs unreadable.** It tried to mend that with the hashes that exist, and failed.
With n = 100 and f = 10, a leaver forged some slivers of eight 5 MB blobs, and left as two nodes joined. Then each blob was read up to eight times. Each figure is from one run.

| slivers forged in each stripe | 1 | 2 | 4 | 10 |
| --- | --- | --- | --- | --- |
| blobs still unreadable, with holders [comparing](A6.md) as they do now | 0 | 7 | 7 | 7 |
| the attempt: their decode also does without each node in turn | 0 | 1 | 7 | 7 |

The bytes are still there, but nothing tells which slivers are right. A decode does without a random fifth, so it finds the root about once in five tries with two forgeries, and once in twenty million with ten.
Doing without a node helps only while one node has them all, and a leaver's shards may go to several. So the attempt was not kept. Having the scrub or each successor compare with a decode would fail in the same way,
at 800 times the traffic. It would only stop forgeries that come one at a time from adding up.

In the archive a node has about one shard of a volume, so what it hands over can be read round. The danger there is a storm, in which it can claim to have all that crashed leavers held.
