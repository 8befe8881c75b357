# heal-7: a retired node's released copy counts as used for its successor on the same file system, and uploads stop at 46% full (open)

**Found by** an independent test of the core.

**Trigger.** Ten machines, 46% full. On three, a new node takes over from the old one, on the same file system.

**Seen.** After the change the fleet is "84% full", and every upload gets 503, "add nodes or delete blobs".

**Cause.** protocol/src/space.rs, `Space::fill`, takes only the node's own condemned bytes for free. The retired node deletes early only under 10% free (`is_low`), which is never reached, since uploads stop first.

**The same mistake.** Any neighbour's condemned bytes, as after a purge or a rebalancing.

**Why it is open.** No fix has been tried yet. Suggested, from reading: report the file system's ID, and add up the condemned bytes of the nodes that share it. At least have the 503 and `status` name retired nodes that still store something.

**Test.** `scripts/repros heal-7` runs [its script](../../repros/heal/a-retired-neighbours-copy-stops-all-uploads.py), which is expected to show the bug.
