# mirror-add: with an `add` token, `mirror` says "in step" though it changed nothing

**Found by** an independent test of the fixes to the mirror, as a lead. **Fixed.**

**How it showed.** The same bytes were put again at the original, with other metadata. Each run printed a copy and said "in step", and the copy kept its old metadata and date.

**Cause.** An `add` token's put of the bytes that a key has is answered with the object that is there. The mirror took any difference that outlasted its plan for a newer edit.

**Fix.** If a version is still to be copied after the plan was carried out, and neither site's versions have changed, the key fails.

**Test.** `test_a_copy_that_changes_nothing_is_a_failure`.

**Cost.** None.
