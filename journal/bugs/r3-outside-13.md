# r3-outside-13: a copy in place that asks for encryption gets 400

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** `aws s3 cp KEY KEY --sse AES256` gets "a copy of an object onto itself must replace its metadata". S3 allows it. From 8 MB the CLI copies in parts, which works, so a run over a bucket half fails.

**Cause.** As in [r3-porter-4](r3-porter-4.md), such a copy is allowed only with new metadata (s3/src/write.rs).

**A fix, untried.** Allow what S3 allows, and keep the metadata.

**Test.** [A script](../../tests/regression/s3/a-copy-in-place-that-asks-for-encryption-is-refused.py), which is expected to show it.
