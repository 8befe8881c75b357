# edges-2: a confirmed event hold protects nothing

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A retention with `EventHold` got 200, and the version could be removed. A new bucket's tags were dropped in the same way.

**Cause.** `s3s` skips unknown children of a root.

**Fix.** Every XML body is read once more, with `quick-xml`, and refused if it has anything that `s3s` skips. A new bucket's tags get `UnsupportedArgument`, on which Terraform's provider is reported to set them afterwards, from 6.29 on.

**Test.** `nor_is_anything_in_tags_or_a_lock`, and `test_a_new_buckets_are_not_dropped`.

**Cost.** Requests that were half obeyed are refused.
