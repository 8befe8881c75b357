# r3-restore-1: after a rebuild, purged versions counted against a quota

**Found by** an independent test of 0.3.0.

**How it showed.** A bucket was filled and emptied, and each grace ended. After a catch-up `usage` showed 3.6 MB as hidden, and the empty bucket refused every upload for a week.

**Cause.** No row said that a hidden version, or a dropped hold's charge, had been forgotten. The replay hid each anew.

**Fix.** From version 14 the outcomes `VersionForgotten` and `HoldForgotten` say so. The first has the date of the removal that it ends, since a replay may meet the version after a later one. The replay also notes the last such date, so that `undelete` still says how far back it reaches.

**Cost.** One more outcome in the record for each version or hold whose grace ends.

**Test.** `a_rebuild_leaves_every_table_as_it_was`.
