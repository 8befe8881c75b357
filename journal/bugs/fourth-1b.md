# fourth-1b: MinIO's first try can undo an edit that its own token signed in the same second

**Found by** an independent test of the fix of [order-2](order-2.md). It is what the fix of [fourth-1](fourth-1.md) left. **Open.**

**How it shows.** Two clients with one token delete a key and put it, in the same second. One stall holds both first tries, and both retry with their signatures. The delete is confirmed, and then the master.
If the delete's first try arrives within 2 s of its retry, it deletes the master. Give each client a token of its own.

**Why it stays.** One client with a slow clock that deletes, puts and deletes in one second sends the same bytes at the same times, and must be obeyed.
The first fix of [tools-3](tools-3.md) refused both, and MinIO's SDK then failed in plain use whenever a clock was 3 s out (order-2).

**The remedy.** The master is now a [hidden version](../undo.md), which `shardtide undelete` brings back within the grace period: `test_and_for_a_first_try_that_follows_an_edit_by_its_own_token`.

**A design that is not kept.** [This patch](../patches/fourth-1b.patch) holds the answer for 1 s when a key is edited a second time with one old date, and then refuses a repeated signature. That spares one slow client, but not several that share a token and a key. Each gateway also sees only its own requests. It applies to 131b4b15, and has not been run. [count_refusals.py](../../crates/shardtide/tests/s3/count_refusals.py) is there to judge it.

**Test.** `a_late_try_follows_no_edit_that_its_token_signed_in_the_same_second`, which is expected to fail.

**A second look,** by reading, found no fix that costs ordinary clients nothing. The two runs send the same bytes at the same times, so a gateway can part them only by making an honest client wait, as the patch does, or by refusing it. A wait helps only if one client makes the calls in turn, and the bug takes two.

**Two machines are now told apart.** A key's note has its last client's address. The excuse for a slow clock holds only for the same token *and* address: `test_nor_after_a_master_that_another_machine_with_its_token_signed_in_that_second`. Two clients on one address are left.

**The patch has been run,** as [repeats-refused.patch](../patches/repeats-refused.patch), which applies to 0b4206cd, with `TRIAL=fourth-1b`. With a slow clock it gave [27 refusals on a busy key, for 1 without it](../one-place-for-each-write.md#refusals), and one failed call in 288. It gave 8 for a lock file. That was on one gateway.
It is not kept. By reading, a slow minio-py behind a balancer would fail in plain use again ([order-2](order-2.md)), since each gateway delays only the repeats that it sees. To have the ledger say when to delay would mend that, and has not been tried.
