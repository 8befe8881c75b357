# keys-8: a slow clock got an SDK's completion refused

**Found by** an independent test of the clients.

**How it showed.** boto3 was two minutes slow, and replaced a key that another had just written. Its completion got 503.

**Cause.** The rule that compared two clients' clocks spared only edits whose tries are noted, which a completion's are not.

**Fix.** That rule has [gone](detour-3.md).

**Test.** `test_a_slow_clock_with_no_id_writes_what_others_have_written`, and its script in tests/regression/clocks.

**Cost.** None.
