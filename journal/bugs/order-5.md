# order-5: the token for a rescue could not be made while nodes were away

**Found by** an independent test of the fixes to the order of edits and to dates.

**How it showed.** `token create` exited with 75, so nothing could be copied out. That came of [tools-5](tools-5.md)'s first fix.

**Cause.** A rescue was asked for by a token's name.

**Fix.** It is asked for by adding `-rescue` to any reader's access key. So no mirror asks for it by its name either.

**Test.** `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object`. `scripts/repros order-5` runs the script that first showed it.

**Cost.** None. The script [adds that](../patches/order-5.patch).
