# tally-3: a token's `--longest-lock 2y` refuses a lock of two years

**Found by** an independent check of recorded histories, on 2838975a.

**How it shows.** A backup tool locks each file until the same day two years later. Every put gets 403 while those years span a leap day. With `1y` the tool works for three years of four. Nothing is lost.

**The promise.** `token create --help`: "Let it lock versions for compliance for this long".

**Cause.** A flag's year has 365.25 days. The cluster's `longest-lock` is rounded up for that, by `with_leap_day` (`ledger/src/locks.rs`), but the token's limit in `Grant::may_lock` (`protocol/src/catalog/lock.rs`) is not.

**Fix.** Both limits go through `with_leap_day`.

**Test.** `test_a_tokens_limit_of_years_allows_as_many_with_a_leap_day`, and [a-tokens-limit-of-years-refuses-as-many-calendar-years.py](../../tests/regression/versions/a-tokens-limit-of-years-refuses-as-many-calendar-years.py).

**Cost.** A limit of years allows up to 18 hours more.
