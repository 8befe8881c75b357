# undo-19: a default lock of years ends days early

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** Seven years ended two days short.

**Cause.** A year was 365 days.

**Fix.** Years are the calendar's. A `longest-lock` of whole years is rounded up to a day, so that it allows as many.

**Test.** `a_default_of_years_has_their_leap_days`.

**Cost.** Locks that are already set keep their dates.
