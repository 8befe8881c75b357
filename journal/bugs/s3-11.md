# s3-11: Completions that read their parts back get other clients refused, with fewer than 32 clients (open)

**Found by** an independent test of S3.

**It takes.** Plain use, on a gateway whose memory for reads is used up. It was shown with `--memory 64MB`, and didn't show with 16 such completions and 256MB, which were over too soon.

**Trigger.** 20 clients complete uploads of 8 parts of 6,000,000 bytes at once, while one more reads a small object.

**Seen.** The reader gets 503, "the gateway is overloaded". In a mixed load of 28 clients an `UploadPartCopy` got it too.

**Cause.** crates/client/src/parts.rs, `read_back`, has `WINDOW` (4) calls of `take_in_turn` waiting at once. memory.rs, `Pool::admit`, counts each as a client, so 8 completions make a `CROWD` of 32.

**The same mistake.** Finishing a native upload uses the same function.

**Why it is open.** No fix has been tried yet. Suggested, from reading: let only the first stripe of the window wait, as `Feeder::fetch_ahead` does.

**Test.** `scripts/repros s3-11` runs [its script](../../repros/access/sixteen-completions-get-a-single-reader-refused.py), which is expected to show the bug.
