# gateway-5: a resumed PUT replaced an object with its tail

**How it showed.** `curl -C 600 -T file URL` got 200, and the object then had 400 of its 1,000 bytes. The native API certified the tail likewise.

**Cause.** Nobody looked at `Content-Range`.

**Fix.** Every S3 write that has it, and every upload of a blob or a part, gets 400 before a byte is read, as RFC 9110 asks.

**Test.** `test_the_tail_of_a_file_is_not_taken_for_the_whole` in [test_heads.py](../../crates/shardtide/tests/s3/test_heads.py), on both ports.

**Cost.** `curl -C - -T` is refused too, though its range is the whole file.

**An independent check** tried a repeated `Content-Range`, and one that isn't text, on links of both versions, and found that all are refused.
