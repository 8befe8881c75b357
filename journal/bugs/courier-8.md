# courier-8: one slow put keeps other tokens' large uploads out

**Found by** an independent test of the clients. **Fixed.**

**How it showed.** Twenty-eight tokens fill a gateway's link with uploads in parts, and another puts 100 MB at 10 KB/s. A new token then had no part saved in 100 s, in two runs of two, while the others saved over 110. Without the slow put its first part took 42 and 46 s.

**The promise.** Promise 16: each token keeps a share of the capacity.

**Cause.** `Door::fits` lets in one long transfer at a time, and that one kept its place for as long as its request lasted, even with no work in the queue. At this rate that is nearly three hours.

**Fix.** A long guest [counts](../../crates/client/src/admission/guests.rs) only while it has work waiting or under way, and for 10 s after that or its admission. Reads have the same door.

An idle guest is remembered, and counts again when it brings work. If it were forgotten, one more would come in every 10 s for as long as each was a little slow, and together they would fail the uploads that have begun. In the model, of 50 editors who take 30 s over each stripe, 5 get in.

**Cost.** Several slow guests that all speed up each get a share. A guest that uses its turns still keeps the next one waiting until it ends, as the manual says.

**Test.** `a_slow_put_keeps_no_other_tokens_upload_in_parts_out`, `slow_puts_come_in_only_until_they_add_up_to_a_fast_one`, and [the script](../../tests/regression/overload/one-slow-put-keeps-other-tokens-large-uploads-out.py). The first fails without the fix. The script passed with it, but on a busy machine also in three runs without it, so it is no evidence for the fix.
