# security-2: requests with a wrong signature froze a gateway

**How it showed.** One forged request of 31 KB took a second of a worker and 250 MB, and forty held uploads up for 11 to 45 s. It took only an access key's ID.

**Cause.** `SignedHeaders` listed one large header 7,800 times, and `s3s` copies and hashes it for each before it compares the signature.

**Fix.** [signing.rs](../../crates/s3/src/signing.rs) refuses a list with a repeated name before `s3s` sees it. After [security-1](security-1.md) there is only one list, so what is
hashed is never much larger than the head.

**Test.** `test_a_header_that_is_listed_twice_is_refused_before_it_is_hashed` in [test_heads.py](../../crates/shardtide/tests/s3/test_heads.py).

**Cost.** Nothing.

**An independent check** compared our reading of `SignedHeaders` with the parser of `s3s`, for a list hidden by commas, case or blanks, and found none.
