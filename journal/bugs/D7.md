# D7: one token held all the memory for XML

**Found by** an independent check of [what a token may do](F2.md). **Fixed.**

**How it showed.** Twenty XML bodies that were announced and never sent got another token's long batch deletion 503 after 20 s. Its other half is [tokens-8](tokens-8.md).

**Cause.** The memory was kept for the 120 s that a body may take. So was that for signed chunks and unread answers.

**Fix.** Tokens [take turns](stress-5.md) for it. If the queue stands still for 5 s, a token that holds more than the next one would, or over half, or too much for another's only request to fit, gives up requests until that one fits.

**Test.** `idle_clients_give_up_memory_only_for_a_token_that_has_less`, `test_unfinished_xml_gives_its_memory_up_for_another_token`.

**Cost.** Such a request gets 503, or has its answer cut short, even if it was only slow.
