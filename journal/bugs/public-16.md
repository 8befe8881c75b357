# public-16: slow uploads shrink the largest object far below 1 TB

**Fixed. Found by** an independent test, and arithmetic.

**How it showed.** A gateway that is short of memory cuts slow uploads' stripes short, down to 64 KiB, and a blob has at most 65,536. Beside 100 slow uploads on 1 GB, a part of 47 MB had 8 stripes, so a master would have been refused after 385 GB had been sent.

**Options.**

| | why not |
| --- | --- |
| Raise the limit | A blob is one transaction and one answer, and a terabyte of the shortest stripes is 15 million. |
| Reserve a whole stripe's memory for a large upload | Slow editors then hold it for minutes, and keep fast ones out. Cutting exists to prevent that. |
| Count each upload's short stripes in the ledger | Parts in flight see an old count, and it doesn't say what to do when the count is reached. |
| Always join short stripes | It doubles the writes of an overloaded gateway, for files that could afford short ones. |
| **Join them beyond an allowance** | Chosen. |

**Fix.** Each upload has [an allowance](../../crates/client/src/short_stripes.rs) of short stripes, from what its request says: all that its length leaves over, 10,000 if it gives none, 10 for each of the first thousand parts if it is at most a stripe long, and none for other parts.
Beyond that its bytes are parked on the nodes, under another upload's name. Once they make a stripe they are read back and saved as one, and the parked ones become garbage. The cluster is the gateway's swap space.

A request whose length is over the limit is refused before its body is read, and `put` refuses such a file before it sends a part. It used to send 65,536 stripes first.

**Cost.** None with enough memory. Otherwise parked bytes are written twice and read once, and take space until `--delete-after` has passed.

**Tests.** `a_terabyte_fits_however_it_is_sent_and_however_often_it_is_cut` has the arithmetic. `a_part_keeps_only_the_short_stripes_that_a_terabyte_can_afford`, `a_file_that_is_too_large_is_refused_before_it_is_sent`. No test sends a terabyte.
