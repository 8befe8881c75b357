# stress-1: some tokens' uploads in parts kept another token out

**Found by** an independent test of overload. **Fixed.**

**How it showed.** Beside 28 parts at a time, another token's put of 1 KB had no answer in 60 s. The first script seldom showed it, since the limit falls only once it has held something back. It now begins with a burst.

**Cause.** The door waited for the backlog to drain, and parts, which pass the door, never let it. A new upload of the same token waited for ever too. And the first ten parts of a new upload were judged one by one, so nine could use up their tries while one was saved.

**Fix.** A token with no backlog gets one transfer in as a guest, and so does any that has waited 15 s among few clients. Guests are [bounded](../overload-order.md), so that they don't fail the uploads that have begun. One part's admission covers its upload's other parts at that gateway.

**Test.** `uploads_in_parts_keep_no_other_token_out`, `a_few_clients_with_one_token_keep_no_new_one_waiting_for_ever`, `a_rush_of_new_tokens_fails_no_upload_that_has_begun_and_is_reported`.

**Cost.** In a flood from many tokens, admitted work may wait for 6 to 12 s, where it waited for about one.
