# edges-2: a confirmed event hold protects nothing

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A retention with `EventHold` got 200, and the version could be removed. A new bucket's tags were dropped in the same way.

**Cause.** `s3s` skips unknown children of a root.

**Fix.** Every XML body is read once more, with `quick-xml`, and refused if it has anything that `s3s` skips. A new bucket's tags are stored, by a second edit, and take the right to tag, as in S3. They were refused at first, but some of Terraform's providers are reported to fail on that.

**Test.** `nor_is_anything_in_tags_or_a_lock`, and `test_a_new_buckets_are_not_dropped`.

**Cost.** Requests that were half obeyed are refused.
