# undo-2: `undelete --since` puts a pruned version over the current one

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** An old draft was removed by its ID, and an undelete for another key put it over the master.

**Cause.** A noncurrent version's removal was recorded like a deletion.

**Fix.** Each hidden version now has its [spells](../what-a-key-showed.md), and a pruning ends none.

**Test.** `test_a_pruned_version_displaces_nothing`, and `an_undelete_gives_what_the_key_showed_and_a_second_changes_nothing`.

**Cost.** A few more bytes in each removal. In a versioned bucket, hiding a covered version takes a statement of its own.
