# security-5: a write token could run a gateway out of memory

There were three ways. A JSON body that came a byte at a time is [gateway-1](gateway-1.md), and listings that lay unread are [gateway-11](gateway-11.md).
In the third, a second `x-amz-content-sha256` lifted the bound on chunks.

**How it showed.** One upload took a gateway to 815 MB, and could have taken 4 GiB.

**Cause.** Its first `x-amz-content-sha256` wasn't UTF-8. We saw only that, and so didn't bound the chunks; `s3s` saw only the second, and gathered them.

**Fix.** That of [security-1](security-1.md): a header has one value by the time that either reads it.

**Test.** `test_no_second_header_hides_chunks_from_their_bound` in [test_heads.py](../../crates/shardtide/tests/s3/test_heads.py).

**Cost.** Nothing.

**An independent check** tried two valid values of that header, and compared our reading of chunks' sizes with that of `s3s`, and found nothing.
