# stress-6: uploads in parts that had begun collapsed to nothing

**Found by** an independent test of overload. **Fixed.**

**How it showed.** With 24 editors on boto3's defaults and a link of 200 Mbit/s, parts saved in 20 s fell from 36 to none, and the gateway reported no overload.

**Cause.** Parts were served in the order of arrival. Once the queue was as long as the clients' timeout, each got its turn just as its client hung up, and the retry joined the back.

**Fix.** Once a client has timed out, a part's place follows from its token, its upload and its number, so a retry keeps it. The eldest upload goes first when it has waited long, in up to half of the turns. A try that is waiting when its part comes again gives way. A client that gives up counts as shedding. [The design](../overload-order.md) has the options and figures.

**Test.** `however_many_uploads_in_parts_have_begun_some_finish_and_little_is_wasted`, `a_part_that_has_been_sent_again_gives_way_only_if_it_has_to_wait`, and two scripts.

**Cost.** In such an overload the other transfers' shares fall by up to half. Uploads whose clients run out of tries still fail. If two clients send one part with one token, over 3 s apart, the earlier gets 503 if it has to queue.
