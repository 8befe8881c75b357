# r3-clients-7: two tokens' runs of `events --post` share one place in the feed

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** Two tokens with different scopes post to one server, from one account. Each run skips what the other has passed, and exits with 0. The server heard of none of the second's puts.

**Cause.** The cursor's file is named by the cluster, the search and the server, but not by the token (shardtide/src/events/post.rs).

**A fix, untried.** Put the token's scopes into that name.

**Test.** [A script](../../tests/regression/events/two-tokens-feeds-share-one-place.py), which is expected to show it.
