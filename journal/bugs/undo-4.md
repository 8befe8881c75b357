# undo-4: with versioning, `undelete --by` misses what the token did

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** It found nothing after the overwritten master had been pruned, or after the token had removed the current version by its ID.

**Cause.** A second removal replaced the first, and an uncovered version passed for its writer's newer work.

**Fix.** All removals are kept, and a current version says who uncovered it.

**Test.** `an_undelete_gives_what_the_key_showed_and_a_second_changes_nothing`.

**Cost.** That of [undo-2](undo-2.md).
