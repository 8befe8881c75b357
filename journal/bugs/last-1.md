# last-1: a node writes over the edits that it couldn't read (open)

**Found by** an independent test of the later fixes.

**Trigger.** Reads give EIO or zeros during the first edit after the nodes' start, on all nodes, as on shared storage.

**Seen.** Later, on sound disks, the rebuild needs `--abandon-edits`, and all five earlier keys answer 404.

**Cause.** `Edits::find_ends` (store/src/edits.rs) takes unreadable blocks for the end, so `add` writes from offset 0. By reading, the same goes for the last `edits-N`, up to 8 MB. doubt-1's finder named it by reading; 77125a03 didn't fix it, and no journal lists it.

**Why it is open.** No fix has been tried yet. Suggested, from reading: fail `add`, and keep no `ends`, on a read error or while `is_blank`; or never write over blocks that have data and didn't parse (begin a new file).

**Test.** `scripts/repros last-1` runs [its script](../../repros/last/a-node-writes-over-edits-that-it-could-not-read.py), which is expected to show the bug.
