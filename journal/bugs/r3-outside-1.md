# r3-outside-1 to 4: `put --mhl` saved damaged files, and refused sound lists

**Found by** an independent test with the ASC's tool, `ascmhl` 1.2.

| ID | how it showed | cause |
| --- | --- | --- |
| r3-outside-1 | By a card's newest list, a damaged clip was saved, a lost one was missed, and `put` exited with 0 | Only that list was read. A later generation need not repeat earlier files |
| r3-outside-2 | A damaged `Köln.mov` replaced the sound one | A Mac's list spells the accent as a character of its own. Names were compared by their bytes |
| r3-outside-3 | With a list that had come by mail, nothing was checked and everything was saved | Its own folder was taken for the delivery's |
| r3-outside-4 | A list in UTF-16 was refused | It was read as UTF-8 |

In the first three a listed file was not matched with its entry, and a file with no entry was saved like any other. There are more ways to miss a match, such as a name's case.

**The rule.** With `--mhl`, a file that has not been checked replaces nothing. It is still saved under a free key, so a card with a stray file goes through. The lists themselves, and the names that they ignore, are exempt, since they change with each generation.
To refuse the whole delivery for one stray file was rejected: nearly every card has a `.DS_Store`.

**Matching.** The history is read up to the given list, with its renames and ignored names, and a gap in it is refused. A name that is missing is sought by its normal form. If the list has none of the files where it lies, the argument that fits best is its root, and if none fits, nothing is saved.
A failed check counts until a later generation lists the file again, and the hashes of all other generations must hold.

**Cost.** To replace an unlisted file takes a `put` without `--mhl`. Two more libraries: `ignore`, and `unicode-normalization`, which the build had already.

**Left.** The chain's hashes of the lists are not checked, so a list that has been edited passes. `ascmhl flatten` repeats renamed and ignored files with no note of that, so `put` calls those missing.
Whether the key is free is read before the upload, and is no condition of it.

**Tests.** `whatever_its_history_a_delivery_is_judged_by_what_was_sealed` draws 300 histories, spellings, places and faults. `a_list_is_read_in_the_encoding_that_it_shows_or_declares`. `a_file_that_differs_from_the_list_is_not_saved_and_one_that_is_missing_is_named` has the rule.
Lists that `ascmhl` 1.2 wrote, nested and with a rename and an ignored name, were tried once, outside the tests.
