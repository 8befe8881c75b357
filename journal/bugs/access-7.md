# access-7: completions that read their parts back got other clients refused

**Found by** an independent test of access and overload.

**It takes.** Plain use, with a part size that isn't a multiple of 1,024, such as 10,000,000 bytes.

**Trigger.** `--memory 1GB`, and a network of 1 Gbit/s. Sixteen clients each complete an upload of six such parts, while a seventeenth reads a small object.

**Seen.** 2 or 3 of the reader's 6 or 7 requests get 503, "the gateway is overloaded".

**Cause.** client/src/parts.rs, `read_back`, has `WINDOW` = 4 stripes of each completion wait in the pool `reading` at once. memory.rs, `Pool::admit`, takes each waiter for a transfer, so eight waiting completions make the `CROWD` of 32.

**Fix.** Only a completion's next stripe waits for memory. It fetches others ahead if there is memory to spare.

**Test.** `a_completion_that_waits_to_read_its_parts_back_counts_as_one_client`. `scripts/repros access-7` runs the script that first showed it.

**Cost.** None.
