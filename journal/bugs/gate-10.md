# gate-10: a new call's third try got an old call's outcome

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** A clone had the same IDs and a slower clock. Its copy got 200, and was not made.

**Cause.** A higher number passed for a retry, whatever its date.

**Fix.** It must also be signed no earlier.

**Test.** `test_a_try_whose_number_and_date_disagree_is_refused`.

**Cost.** None.
