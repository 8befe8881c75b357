# recovery-8c: a read by ID went on unchecked if the nodes were silent

**Seen.** By reading, and then in a test. The ledger goes back unannounced and loses a revocation. If the mark replicas then gave no answer in 4 s, the revoked token could read.

**Cause.** The [check of tokens](recovery-8b.md) let a read pass unless it had shown the loss. Refusing would have stopped reads of every volume whenever over 2f shards of volume 0 were down,
and reads from previous holders whenever their successors were.

**Fix.** The check must pass, and any volume's nodes will do for it.

- A revocation is confirmed only once its mark is on 2f + 1 shards of [every volume's holders, and of those that they are taking over from](../../crates/protocol/src/fleet/mark_replicas.rs).
- If volume 0's holders are overdue, the gateway asks the whole fleet, until it has heard n − 2f shards of any one of those sets. That meets the mark, and the read needs as many nodes anyway.
- The coordinator checks their marks from memory (`CheckMarks`). If it has yet to hear of one and can't get the ledger's lock in 250 ms, it reads the ledger without.

If the ledger has lost a switch too, it names an older committee, whose nodes show that they heard of the switch. If too many never did, that is [A3](A3.md).

**Tests.** `nor_while_too_few_nodes_answer_to_show_that`, `the_nodes_that_have_a_blob_are_enough_to_read_it_and_have_every_revocation`, `the_check_of_a_reads_token_does_not_need_the_lock`.

**Cost.** A new call, which saves a transaction a second on each gateway. A revocation takes a round for each volume, and two while it has previous holders. If one of those sets has under 2f + 1 shards that can write it gets 503, and takes effect all the same.
With over 2f shards down in every volume, `HEAD`, a certificate and an empty blob get 503 too: after 2 s, or 10 to 20 if the nodes are frozen. A blob's health is still given.

**An independent check** found that reads by ID had come to need the ledger's lock. With two coordinators the nodes often have a commit that one of them has yet to hear of, and checking it took a transaction.
So while the ledger could be read but not written, as with its lock held or its synchronous standby gone, every first read of a blob could get 503, where 6b9345b served it. That is mended, and the last test above failed before.

The fix also caused [recovery-8f](recovery-8f.md), and left [recovery-8g](recovery-8g.md).
