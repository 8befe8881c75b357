# undo-17: a lifecycle filter with a comment and bare text covers the whole bucket

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** `<Filter><!-- x -->drafts/</Filter>` was taken for an empty filter.

**Cause.** The guard against stray text split the XML at its brackets.

**Fix.** Every XML body is read once more, with `quick-xml`, and refused if it has anything that `s3s` skips.

**Test.** `nothing_in_a_rule_is_skipped_but_comments_and_blanks`, and `test_a_comment_neither_hides_stray_text_nor_counts_as_it`.

**Cost.** That second reading.
