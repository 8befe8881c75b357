# public-7: a form's tag in CDATA is stored empty

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** The upload got 204, with an empty tag. A header's tag that wasn't UTF-8 was changed too.

**Cause.** A form's XML wasn't checked for what `s3s` skips.

**Fix.** It gets the check of [undo-17](undo-17.md), and such a header is refused.

**Test.** `test_a_tag_in_cdata_is_not_stored_empty`, and `test_they_are_not_mended_if_they_are_not_utf8`.

**Cost.** None.
