# undo-20: `undelete` removes the null version of a suspended bucket

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A run that printed only `restore` removed the key's original.

**Cause.** It wrote a null version, as any put there does.

**Fix.** If the key has a noncurrent null version, the new one gets an ID of its own.

**Test.** `test_with_versioning_it_has_the_last_tags_and_a_new_date_and_removes_no_version`, and `an_undelete_gives_what_the_key_showed_and_a_second_changes_nothing`.

**Cost.** That version stays under later puts, until it is removed.
