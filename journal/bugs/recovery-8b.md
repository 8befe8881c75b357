# recovery-8b: a ledger that had gone back unannounced served a name's old value

**Seen.** The rows are put back under a coordinator that saw none of the loss, and no node is heard. A key that had been overwritten got 200 with its old value. A revoked token was accepted likewise.
And two copies of the ledger could both confirm uploads, since two sets of 2f + 1 shards need not meet.

**Cause.** Only denials, listings and deletions [waited for the nodes](../vouching.md).

**Fix.** A denial's round takes all but f of the living shards, which a read with 2f just down can't have. So there is a [second kind](../../crates/client/src/node_marks.rs), which waits a second for those, and then makes do
with n − 2f shards. That is what a read needs anyway, and it meets every mark unless disks have been lost too. Within f the two kinds hear the same.

- Every S3 question about a key or a bucket goes with the marks of such a round. The check that precedes a write takes none.
- An upload or a new name hears the nodes after it has stored its mark, and `Attest` checks what they say. Of two copies that both do so, the later hears the other's mark, and stops for good.
- A read by ID gives the right bytes on any ledger, so only its token is in question. A gateway that looks blobs up has the ledger checked once a second, which is about how long a revocation takes to reach it.

What a gateway or a coordinator remembers is no help: one that has just started remembers nothing. Marks on the answers to a read's fetches would do nothing for `HEAD`, or for an empty object.

**Tests.** `a_name_does_not_show_its_old_value_before_any_node_is_heard`, `a_second_copy_of_the_ledger_confirms_no_upload`, `nor_is_an_older_blob_read_by_its_id`,
`a_name_is_read_with_2f_shards_just_down_and_a_write_begins_without_any_round`.

**Cost.** An S3 read and an upload each wait for a shared round, which needs no disk, and may wait up to 100 ms for it to begin: 5 ms on 20 nodes. So does one lookup by ID a second.
While over f shards are down and don't count as dead yet, a round takes a second, so a lookup by ID takes one and an S3 read two.
With over 2f shards of volume 0 down, S3 reads get 503, `HEAD` too. So they do if those are newcomers, whose predecessors still have the data ([why](recovery-8e.md)).

**An independent check** froze nodes of ten in a slow change, before they counted as dead. With f shards frozen, S3 reads, reads by ID and uploads took 10 to 20 ms, as with none. With 2f, every read got 200.
It found that a gateway which had had a blob's mark stored gave the certificate without hearing any node, and so to a revoked token. That now takes the same check as a read by ID (`nor_is_its_certificate_given`).
By reading, it found the documents too sure in two places, and corrected them:

- The check of tokens let a read go on if it got no answer in 4 s. That is [fixed](recovery-8c.md).
- Two copies that have each made a switch have different committees, whose quorums need not meet. [No design avoids that,](recovery-8d.md#what-no-design-could-avoid) and a rebuild recovers the uploads of both.

## What no design could avoid

Take a process that hears no node and no other ledger. To it, a ledger that has lost a revocation is the same, bit for bit, as one on which the token was never revoked. So it answers both alike.

- `status` must work with every node down, since that is when it is needed. So it takes the token in both cases. An operator's commands do too, but needn't: that is [an open bug](#a-command-while-too-few-nodes-answer).
- A gateway must go on serving the blobs that it has looked up while the ledger is away. So one that has missed the revocation, and [whose nodes have too](F4.md), serves them in both cases.

## A gateway that had seen the revocation

It took the token again once it had the new history's view. It now keeps every revocation that a later view lacks, until it stops. `token list` still shows what the ledger has, so that an admin can revoke the token again.

## A gateway that has just started

The proof above is for a process that hears no node. This one could, but didn't ask: `status` and an operator's commands took the token until some node's heartbeat gave the ledger away.

Now a gateway has the ledger checked against the nodes' marks before it takes its first token, as it does for a read by ID, and again after it has been cut off or paused.
The first request waits a second at most, and the check goes on behind it until it passes. A ledger that fails it refuses everything.
A check before every request would find no more: a gateway that is in touch sees each revocation in its view, and keeps it.

The first attempt asked the nodes for their lists of revocations. Its test failed, since those come only with heartbeats, and are in memory. It is the mark that a revocation waits for.

So a revoked token works only on a gateway that has never seen the revocation, and has yet to hear the nodes. Commands apart, that is the case which no design could avoid, but for the second or two after a gateway was cut off, which any revocation takes.

**Test.** `a_gateway_that_has_seen_a_revocation_keeps_it_and_a_new_one_asks_the_nodes`.

## A command while too few nodes answer

The check takes n − 2f shards of some volume, and a request waits a second for it. So a revoked token could give a command though some nodes would have shown the loss, if they were few or slow, and reached no coordinator.

Now a command by a token first asks every holder, unless the gateway's check has passed. It waits up to 4 s, and has the ledger checked against the marks of whoever answers. One node is enough.
A gateway that is in touch pays nothing. One that has started or been cut off in an emergency pays those seconds once, and then goes on asking in the background.
At first every command paid them. On a starved machine the drill's operator then gave up on each try of `epoch advance --trust-ledger`, in three runs of three.

**Not built: taking only the join secret until the check has passed.** That would close the rest for commands. But `epoch advance --trust-ledger` with an admin's token is the documented way out when over 2f shards are gone and the coordinators have restarted, and that is just when the check can't pass.

**Open.** A revoked token still gives a command if no node that has the revocation answers anybody. That design would refuse it, so it is a bug, and no limit.

**Tests.** `one_node_is_enough_to_stop_its_command`, and `known_bug_a_revoked_token_gives_no_command_though_no_node_answers`, which is expected to fail.
