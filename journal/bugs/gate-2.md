# gate-2: behind nginx, one call of boto3 took effect twice

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** A gateway died after a delete's commit, and a master was put. nginx sent the same try to another gateway, which refused it, and boto3's retry deleted the master. That came of [keys-1](keys-1.md)'s first fix.

**Cause.** A second first try from the same second may be a new call, so its retry was carried out.

**Fix.** Nothing tells the two apart, so neither is guessed. If the key is as the call left it, the answer is true for both. Otherwise that call's tries all get 503.

**Test.** `test_one_that_may_be_a_proxys_copy_of_a_try_is_neither_told_a_lie_nor_done_twice`.

**Cost.** Such a call fails, though it has taken effect once. So does a conditional one that a proxy has sent twice.
