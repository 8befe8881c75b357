# order-6: a proxy's copy of a conditional request fails all its call's tries (open)

**Found by** an independent test of the fixes to the order of edits and to dates.

**How it shows.** boto3 changes an object's metadata, or deletes with `If-Match`. The answer is lost, and nginx sends the request to another gateway. That gets 503, and so do the retries, though the call has taken effect once.

**Why it is open.** It is [gate-2](gate-2.md)'s cost. That request is byte for byte a new call of a forked process in the same second. To confirm it would tell two workers that each has won one condition, and to carry it out may be to do so twice.
A 503 promises nothing. Its message now speaks only of the one try, and guarantees.md names the case. [The script](../../tests/regression/retries/a-proxys-copy-of-a-change-of-metadata-fails-all-its-tries.py) shows it.

**Test.** `scripts/repros order-6` runs a form of it that needs no timing, and is expected to show it.
