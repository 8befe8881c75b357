# sites-3: `mirror --delete` passes on an earlier bucket's deletions

**Found by** an independent test of the mirror.

**How it showed.** A bucket was moved to the second site and deleted, and its name was used again. The first run emptied the old project from the copy.

**Cause.** It took every event under the bucket's name.

**Fix.** An event is evidence only if its `bucket_created` is that of the bucket as it is now. The generation is checked again after a key is read, before anything is deleted.

**Test.** `mirror_safety::only_what_has_been_deleted_goes`.

**Cost.** One call for each key that loses something.
