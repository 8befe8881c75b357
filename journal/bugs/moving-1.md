# moving-1: `mirror --delete` removes the last copy of a renamed file

**Found by** an independent test of the mirror.

**How it showed.** A master was renamed, and the first site lost it. The mirror couldn't copy the new name, and deleted the old.

**Cause.** Each key was planned alone.

**Fix.** No step takes the last name from bytes that the original names under the prefix, or has lost under any other name. A lost object is named from the copy's own bytes. Swaps go through a [spare key](../mirror-safety.md).

**Test.** `mirror_safety::a_renamed_file_that_the_original_has_lost_gets_its_new_name_from_the_copy`, `mirror_safety::only_what_has_been_deleted_goes`, and the random histories.

**Cost.** A call to the original for each name that is taken.
