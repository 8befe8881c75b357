# copy-6: with scoped tokens, `mirror --delete` removes the last copy of a renamed file

**Found by** an independent test of the fixes to the mirror and the commands.

**How it shows.** Each of two prefixes has a mirror, with tokens for that prefix. A master moves from one to the other, and the first site loses it. One mirror deletes the old name and says "in step". The other can't make the new name, and exits with 75. The last readable bytes are hidden, and go after the grace period. This is [moving-1](moving-1.md) by another route.

**The promise.** A mirror never destroys the last copy. docs/moving.md promises that only for names under the prefix, but with unscoped tokens it holds here too.

**Cause.** `Leaving::awaited_by` in crates/shardtide/src/mirror/last_name.rs takes it that the bytes have no name if the token is shown none.

**Fix.** A bucket's details say whether the cluster may have any loss. While it may, a mirror whose token is shown nothing of some bytes keeps them. To answer for one blob would tell a token of blobs outside its scope.
An original on 0.2.0 doesn't say, which the first fix took for a no. The mirror now asks for its status, which tells a scoped token of a negative margin and of losses. If that fails, so does the key.

**Test.** `mirror_safety::a_renamed_file_that_the_original_has_lost_gets_its_new_name_from_the_copy`, and `test_a_scoped_token_passes_no_deletion_on_while_the_original_has_losses`.

**Cost.** During any loss at the first site, a scoped mirror takes no last name, and those keys fail. With an original on 0.2.0, each last name that it takes costs a `status` there.

**Script.** [mirror/with-scoped-tokens-mirror-delete-removes-the-last-copy-of-a-renamed-file.py](../../tests/regression/mirror/with-scoped-tokens-mirror-delete-removes-the-last-copy-of-a-renamed-file.py).
