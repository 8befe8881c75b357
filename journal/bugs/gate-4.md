# gate-4: the retry of a call with an ID and no number took effect again

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** By its source, AWS's SDK for Ruby sends such tries by default. That came of [keys-1](keys-1.md)'s first fix.

**Cause.** Each counted as a first try, and so as a new call.

**Fix.** They were numbered by their signatures' times. Since [tries-2](tries-2.md) they get 503 if the key has been edited.

**Test.** `test_tries_with_no_number_take_effect_once`.

**Cost.** None.
