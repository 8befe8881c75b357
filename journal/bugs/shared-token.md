# shared-token: the slower of two clocks with one token gets 503

**Found by** reading the fix of [detour-3](detour-3.md), whose cost it is. **Open.**

**How it shows.** One machine puts a key. Another with the same token, whose clock is five minutes slow, puts other bytes of the same size. It gets 503 for five minutes. A token for each machine avoids it.

**Why no server can fix it.** The gateways get the same bytes at the same times in this run: a client that encrypts signs a put at 11:55, which is held up. It is run again at 12:00 with newer content of that size, and succeeds. Then the first put arrives.
Promise 20 forbids carrying that out, and a 200 for bytes that aren't saved would be false in the other run. Only a refusal is right in both. Behind a balancer the two machines have one address.

**What was tried.** Likeness used to include the bytes, which lets this put through. A late first try then replaced a master ([gate-11](gate-11.md)).

**Test.** `the_slower_of_two_clocks_with_one_token_can_put_a_file_of_the_same_size`, which is expected to fail.
