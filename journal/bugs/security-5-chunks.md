# security-5-chunks: a second `x-amz-content-sha256` lifted the bound on chunks

**How it showed.** One upload took a gateway to 815 MB, and could have taken 4 GiB.

**Cause.** Its first `x-amz-content-sha256` wasn't UTF-8. We saw only that, and so didn't bound the chunks; `s3s` saw only the second, and gathered them.

**Fix.** That of [security-1](security-1.md): a header has one value by the time that either reads it.

**Test.** `test_no_second_header_hides_chunks_from_their_bound` in [test_heads.py](../../crates/shardtide/tests/s3/test_heads.py).

**Cost.** Nothing.
