# suspect-7: a rebuild that held every blob ended a takedown

**Found by** an independent test of 0.3.0.

**How it showed.** After a rebuild with `--abandon-volumes`, a reader who had got 410 got the file.

**Cause.** Any hold ended a takedown, also `(rebuilt)`. Reading showed two more routes: such a replay skipped a takedown that came after the backup, and a lookup heeded one only during a grace, which a held blob doesn't have.

**Fix.** That hold neither ends a takedown nor prevents one, and a lookup goes by the takedown alone.

**Cost.** If the lost edits had ended a takedown, an admin must `restore` the blob again.

**Test.** `dropping_the_holds_of_a_named_blob_is_no_takedown_once_the_name_has_gone` and `a_rebuild_leaves_every_table_as_it_was`.
