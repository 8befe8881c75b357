# undo-7: after an `undelete`, `rclone sync --s3-version-at` empties the copy

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** rclone took every restored file for deleted.

**Cause.** The restored version kept its date, which was before that of the marker under it. So it was for a slow upload.

**Fix.** Among other versions it gets a new date, and a marker is [listed](../what-a-key-showed.md#dates-in-a-listing-of-versions) before the object above it.

**Test.** `test_with_versioning_it_has_the_last_tags_and_a_new_date_and_removes_no_version`, and `test_a_marker_is_dated_before_an_upload_that_ends_after_it`.

**Cost.** One more seek for a page of versions.
