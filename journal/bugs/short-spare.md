# short-spare: a rebuild keeps a stripe that no node can repair

**Partly fixed.** Found by `scripts/simulate 27` on d82945f7: "n36 was healthy, and not ready past the bound of the change to 553". That seed is its only test.

**Seen.** Stripe 2/10244.3, of 12 bytes, was garbage. Nobody handed it over, and by the time of a rebuild its primaries were listed on 3 of 13 shards, with f = 4.
Afterwards its holders found no way to repair it, through two changes, until it was deleted 25 s later. No blob was degraded or unreadable.

**Cause.** Three slivers would decode so short a stripe, so the scan took it for readable. Mending could read only two of them, and why the third failed was not traced.
The stripe was kept as a spare all the same, which makes it live.

**Fix.** If the rebuild lacks nothing, a stripe that no blob has taken, and that mending has left on fewer than n − 2f shards, is a fragment. The nodes keep it for as long, and don't try to repair it.

**What is left,** by reading. A rebuild that may lack a blob still keeps such a spare, since healing may save it. So does any rebuild, if the stripe is listed on n − 2f shards and too few of those can be read.
