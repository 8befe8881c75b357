# gate-9: after its clock was set back, an SDK's first try took effect again

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** It was held up, and so had a later date than its retry. That came of [keys-1](keys-1.md)'s first fix.

**Cause.** A lower number with a later date passed for a new call.

**Fix.** Only the same number with a later date does.

**Test.** `test_a_try_whose_number_and_date_disagree_is_refused`.

**Cost.** A new call that has an old ID gets 503 until it has had as many tries as the old one.
