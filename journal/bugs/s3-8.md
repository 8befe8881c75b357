# s3-8: metadata lost the text between two encoded words

**Found by** an independent test of S3.

**Seen.** `=?utf-8?q?Caf=C3=A9?= by =?utf-8?q?Ren=C3=A9?=` came back as `CaféRené`.

**Cause.** `s3s` skips what isn't encoded, and ignores the charset.

**Fix.** A value is kept as it was sent, unless it is wholly in the form that we answer in.

**Test.** `test_metadata_comes_back_as_it_was_sent`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** Any other encoded value counts towards the 2 KiB as it was sent.
