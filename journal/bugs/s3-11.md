# s3-11: completions that read their parts back got other clients refused

**Found by** an independent test of S3.

**It takes.** Plain use, on a gateway whose memory for reads is used up. It was shown with `--memory 64MB`, and didn't show with 16 such completions and 256MB, which were over too soon.

**Trigger.** 20 clients complete uploads of 8 parts of 6,000,000 bytes at once, while one more reads a small object.

**Seen.** The reader gets 503, "the gateway is overloaded". In a mixed load of 28 clients an `UploadPartCopy` got it too.

**Cause.** crates/client/src/parts.rs, `read_back`, has `WINDOW` (4) calls of `take_in_turn` waiting at once. memory.rs, `Pool::admit`, counts each as a client, so 8 completions make a `CROWD` of 32.

**Fix.** Only a completion's next stripe waits for memory. It fetches others ahead if there is memory to spare.

**Test.** `a_completion_that_waits_to_read_its_parts_back_counts_as_one_client`. `scripts/repros s3-11` runs the script that first showed it.

**Cost.** None.
