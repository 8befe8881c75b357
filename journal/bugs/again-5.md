# again-5: a retired directory that was listed first took the place of the live node of its name

**Found by** an independent test of the fix of [revive-4](revive-4.md), which caused it.

**Seen.** New machines had taken the names of retired ones, and the rebuild's list had the retired first. It exited with 0, the live nodes were refused, and once the retired were erased every blob answered 503.

**Cause.** Of two directories with one name, the first in the list stayed.

**Fix.** One whose memo says that it has retired comes last, whatever the list. Since [twice-4](twice-4.md) the order means nothing.

**Test.** `but_not_one_that_has_retired_and_left_its_name_to_another`.

**Cost.** None.
