# markers-count: a rule that keeps a version removes a key's only one

**Found by** two independent tests, of versions and of the operator's commands, as a lead. **Fixed.**

**How it showed.** A key was deleted twice. A rule with `NewerNoncurrentVersions: 1` then removed its only object.

**Cause.** The first delete marker had become noncurrent, and counted as the one version to keep.

**Fix.** Only objects count. A marker with nothing under it still counts other markers, so that those don't pile up.

**Test.** `versioning::rules_remove_what_is_due_and_nothing_else_and_can_be_undone`.

**Cost.** One more search of the index for each version that a rule looks at.
