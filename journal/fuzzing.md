# Hostile input, late calls and hung disks

`crates/fuzz` reads the same bytes as every call, reply, ledger row, manifest, certificate and secret
file, and makes mutated calls to a real coordinator and four nodes. The test command runs both from
random mutations, under a 1 GB cap on memory. `scripts/fuzz parsers` and `scripts/fuzz calls` run them
under libFuzzer. Frames, the store's files and `Range` have property tests in their own crates.

Two processes for 4 minutes each, on a busy machine, tried 6.5 million inputs on the parsers and
152,000 on the servers, and found nothing. Everything in the table was found by reading, and has a test.
Small inputs don't find the first: it takes a long list or a huge set.

| what was wrong | now |
| --- | --- |
| A call could repeat a shard millions of times, or name four billion stripes in 900 KB. Its server allocated until it died. | Shards must be distinct, stripes are counted, and a reply stops at a frame's limit. |
| A `Join` that a frozen coordinator carried out late replaced the node that had sent it, which then exited. | A join names the incarnation that it takes. |
| A late `GrantToken` brought a revoked token back. A token called `..` couldn't be revoked. | Revoked hashes are kept, and names are checked. |
| A ledger that heard no node changed on every census. Restored from a backup while the nodes were down, it would tick past what they remembered, and be believed. | Silence that goes on changes nothing. |
| A panic in one decision ended the ledger's loop, and the coordinator said "overloaded" for ever. | It fails that transaction alone. |
| A node with a hung disk still beat and answered surveys. Its successor waited for ever, and healed nothing else. | The node gives up on the read, and refuses surveys until it ends. |

The random mutations have found one fault, once, in a run of the test command long after. The store knew a stripe by its root alone, and `Across`
padded its symbols to the length that the caller claimed: 537 MB there, and up to 1.4 GB for each shard. Now a read names the whole stripe, lengths and all.
After that, 14.7 million mutated calls found nothing.

A timeout in the caller would not do for the hung disk: it can't tell a hung disk from a long wait for the
helper's repair rate, and its next pass would choose the same helper.

Members are trusted not to lie. One that claims a tick from the future stops the ledger, as rule 6
means it to, and a coordinator that sent a fleet with an unknown holder could panic a gateway's task.
