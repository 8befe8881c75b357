# undo-16: a date passes for another value after the current version is removed

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A cache got 304 for the withdrawn file, and a resumed download joined two files.

**Cause.** The older version became current with no note of that.

**Fix.** It now records when it came back, and the latest date that its key had shown. A version also learns if its successor shares its date.

**Test.** `test_a_removed_versions_date_does_not_pass_for_the_one_that_comes_back`.

**Cost.** In a versioned bucket, a second put within one second reads and writes one more row. `Last-Modified` still goes back, since a version's date is fixed.
