# hash-lists: `put --mhl` passed a damaged delivery

**Found by** an independent [check of the promises](../promise-checks.md), by reading the code. The ASC's own `ascmhl` 1.2 writes both kinds of list. **Fixed.**

| the list | what `put` did | now |
| --- | --- | --- |
| It records a check that failed. The entry then has `action="failed"`, and the hash of the *damaged* bytes | It took that for the right hash, saved the damaged file, and exited with 0 | The file is not saved |
| A day's list leaves each card's files to the card's own, which it names under `<references>` | A damaged clip was saved with a note, a missing one wasn't noticed, and the exit code was 0 | Those lists are read too, and one that is missing is an error |

A file that has been mended since its check failed is refused too, since that list lacks its right hash. Give an earlier or a later list.
The hash that a reference gives of its list is not checked.

**Tests.** `the_hash_of_a_check_that_failed_vouches_for_nothing` and `a_list_covers_the_files_of_those_that_it_refers_to`.
