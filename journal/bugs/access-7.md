# access-7: sixteen completions get a single reader refused (open)

**Found by** an independent test of access and overload.

**It takes.** Plain use, with a part size that isn't a multiple of 1,024, such as 10,000,000 bytes.

**Trigger.** `--memory 1GB`, and a network of 1 Gbit/s. Sixteen clients each complete an upload of six such parts, while a seventeenth reads a small object.

**Seen.** 2 or 3 of the reader's 6 or 7 requests get 503, "the gateway is overloaded".

**Cause.** client/src/parts.rs, `read_back`, has `WINDOW` = 4 stripes of each completion wait in the pool `reading` at once. memory.rs, `Pool::admit`, takes each waiter for a transfer, so eight waiting completions make the `CROWD` of 32.

**Why it is open.** No fix has been tried yet. Suggested, from reading: let only a completion's next stripe wait, and take the others with `try_take`, as download.rs does.

**Test.** `scripts/repros access-7` runs [its script](../../repros/access/sixteen-completions-get-a-single-reader-refused.py), which is expected to show the bug.
