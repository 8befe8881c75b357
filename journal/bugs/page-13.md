# page-13: Replace all overwrote conflicts that couldn't be seen

**Found by** an independent test of the pages.

**Seen.** Of 24 conflicts 20 were listed, with no way to see the rest.

**Cause.** The list was cut, and the button took all.

**Fix.** Show more lists the others. Replace all asks first if any of its files isn't listed.

**Test.** `every_conflict_can_be_seen_and_none_that_is_not_is_replaced_unasked`.

**Cost.** None.
