# tries-2: a new call with an old ID got 200, and was not carried out

**Found by** an independent test of the order of edits, by reading, and the copy by one of the clients (tools-8).

**How it showed.** A client that doesn't number its tries deleted a key twice under one ID, with a put between. The second got 204, and the key stayed. So did a numbered copy with other metadata, from the same second.

**Cause.** Without numbers, a later signature passed for a retry, which it is byte for byte. And a copy's old outcome counted as still true whatever the new one would have stored.

**Fix.** Neither is guessed. Such a request gets the outcome only if it would change nothing, and otherwise 503.

**Test.** `test_tries_with_no_number_take_effect_once`, `test_so_do_those_of_the_crt_which_are_all_the_first`, `test_a_copy_with_an_old_id_and_other_metadata_is_not_confirmed_unmade`.

**Cost.** A call of AWS's CRT, or of its SDK for Ruby, fails with 503 if its answer is lost, and it has a condition or its key is edited before its retry. It has then taken effect once. The first two tests expected 204 there, and the scripts of [gate-4](../patches/gate-4.patch) and [tools-8](../patches/tools.patch) now allow the 503.
