# undo-15: `s3cmd modify` got 501 for an object with tags

**Found by** an independent test of undoing and versions.

**How it showed.** `s3cmd modify --add-header` failed for any object that had a tag.

**Cause.** s3cmd copies an object onto itself with the headers of its HEAD, and a write refuses an unknown `x-amz-` header, here `x-amz-tagging-count`.

**Fix.** A put, a copy and the beginning of an upload take the headers that only describe an object. `x-amz-version-id` is still refused, since its sender may mean a version.

**Test.** `s3cmd_modifies_an_object_that_has_tags`.

**Cost.** None.
