# public-3: a form whose size limit was text was refused

**Found by** an independent test of what other stores' users report.

**Seen.** A policy with `["content-length-range", 0, "1000"]` got 400 for every upload. So did a limit of `1e9`, and base 64 in lines.

**Cause.** `s3s` reads a policy more strictly than S3 does.

**Fix.** The policy is decoded here, and its sizes are made whole numbers before `s3s` reads it.

**Test.** `test_a_size_may_be_text_or_a_float_and_a_policy_in_lines`.

**Cost.** None.
