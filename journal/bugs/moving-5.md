# moving-5: `mirror` says "in step", though the ETag and the date differ

**Found by** an independent test of the mirror.

**How it showed.** The same bytes were uploaded again in parts. The copy kept the earlier ETag and date.

**Cause.** Versions were matched without either.

**Fix.** An exact match is preferred. The newest versions are added again if that gives a truer ETag or date, and what can't be matched is reported.

**Test.** `mirror_safety::in_step_is_true`.

**Cost.** A copy with versioning gains a version for each such upload.
