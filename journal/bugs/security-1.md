# security-1: an expired link worked for ever

**How it showed.** Whoever had once been sent a version 2 link could read or overwrite its object after it had expired, by sending its signature as a version 2
`Authorization` behind another that wasn't UTF-8.

**Cause.** Our guard ran after `s3s`, and read the head differently: it saw the first value of a header, where `s3s` skips one that isn't text and takes a
repeated one for absent. The connection also counted as authenticated before the guard had run.

**Fix.** [head.rs](../../crates/s3/src/head.rs) leaves every header with one value, which is text, and refuses a repeated parameter, before anybody reads the head.
[signing.rs](../../crates/s3/src/signing.rs) then decides how the request is signed, before `s3s` sees it.

**Test.** `test_an_expired_link_makes_no_header` in [test_heads.py](../../crates/shardtide/tests/s3/test_heads.py), with the others there, and `every_header_is_left_with_one_value_that_is_text`.

**Cost.** A request with a repeated parameter is refused, as is one whose S3 headers aren't UTF-8. None of the clients in the tests sends either.

**An independent check** tried expired links of both versions with added, repeated and misspelt parameters, their signatures in eight arrangements of
`Authorization`, and valid links with another key, method, subresource or copy source, and found no way in. The links of the AWS CLI, boto3 and rclone still
work.
