# tries-1: a held-up `UploadPartCopy` replaced a later copy of another range

**Found by** an independent test of the order of edits, by reading.

**How it showed.** Its retry had succeeded, and the part had been copied again from another range. The completion was then `InvalidPart`.

**Cause.** All copies from one source to one part were taken to leave the same value.

**Fix.** A part's value is its MD5 and its checksum.

**Test.** `test_nor_does_a_parts_copy_follow_that_of_another_range`.

**Cost.** None.
