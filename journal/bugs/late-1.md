# late-1 to 4: what the fixes of editor-9, cli-18 and fourth-7 caused or left

**Found by** an independent test of those fixes. **late-1 is open.**

| ID | how it showed | cause | what was done |
| --- | --- | --- | --- |
| late-1 | Two clients with one token put one key, with one size. If the one that was signed a second earlier takes over 2 s and ends last, it gets 503, and MinIO's SDKs do at every try | Since [editor-9](editor-9.md) it passes for a first try, of which the other may be the retry | Left. To excuse it would let such a first try replace a master that its token had signed in the next second |
| late-2 | A first try that was 3.2 s late followed MinIO's retry and another token's master | Its retry had been under 2 s old, so the 2 s counted from that | It is enough that the try itself is old |
| late-3 | `put A B` exited with 0, though the card in the device B had been swapped before its turn | Only files were stamped | So are block devices, by their size and the kernel's number for the medium |
| late-4 | A delete that a proxy had kept through a gateway's pause undid a master, if its client's clock was fast by as much | The first fix of [fourth-7](fourth-7.md) took it for fresh | That fix is undone |

**Tests.** `scripts/repros late-1` is expected to show it. The others have `an_old_try_is_late_whichever_like_retry_has_been_noted`, `test_a_card_that_is_swapped_before_its_turn` and
`a_gateway_that_was_paused_is_ready_only_once_it_takes_new_edits_for_new`, and `scripts/repros late-2 late-3 late-4`.

**Cost.** late-2's fix widens late-1: the put that passes needn't be slow itself. A later test (sixth-3) showed how far. A signature's age counts from its whole second, so a put that takes just over 1 s, or whose clock is that slow, can be old.
And none need pass it: it is refused too if its client made a like one earlier in that second, and another has written the key since. That can't be told from late-2. [Its script](../../tests/regression/retries/a-put-of-1.5-s-that-no-like-one-has-passed-fails-at-every-try.py) needs minio, and is not in the index.

**Why no server can fix late-1.** The gateways get the same bytes at the same times in this run: a client that encrypts signs a put, loses its connection while a proxy goes on sending, and in the next second puts the newer file. The first put must not replace that.
Other bytes don't tell the runs apart, as the likeness that had them showed ([gate-11](gate-11.md)). Nor does another signature, since that client signs each try anew.
