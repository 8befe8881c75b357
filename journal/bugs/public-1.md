# public-1: forms with accented file names overwrote each other

**Found by** an independent test of what other stores' users report.

**Seen.** A page with no declared encoding sent two such files with the key `inbox/${filename}`. Both were confirmed, and the bucket had one object, `inbox/`.

**Cause.** The parser gives no name for one that isn't UTF-8, and that was taken as an empty name.

**Fix.** A form that uses `${filename}` in any field gets 400 if the name is unreadable, missing or empty, or ends with a slash.

**Test.** `test_a_name_that_cannot_be_read_is_never_taken_as_empty`.

**Cost.** Such forms are refused.
