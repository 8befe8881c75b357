# short-spare: a rebuild keeps a tiny stripe that no node can repair

**Open.** Found by `scripts/simulate 27` on 8cdc1732 with the fix of [ruin-3b](ruin-3b.md): "n36 was healthy, and not ready past the bound of the change to 553". It has no test of its own yet.

**Seen.** Stripe 2/10244.3 was written with a part of 12 bytes, for a blob that the cluster already had. Nobody handed it over, and by the time of a rebuild with no backup its primaries were on 3 of 13 shards, with f = 4.
Afterwards its holders found no way to repair it, through two changes, until it was deleted 25 s later. The last `fsck` found no blob degraded or unreadable.

**Likely cause,** from reading only. `Gaps::shards_if_readable` takes a short stripe as readable from fewer than a quorum, so the rebuild keeps it as a spare. Repair needs more shards than that.

**To try.** Keep a spare that is on fewer shards than repair needs as a fragment, or let repair decode a short stripe as a read does.
