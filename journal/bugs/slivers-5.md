# slivers-5: `fsck` passes a node whose disk refused all its reads, once that node has restarted (open)

**Found by** an independent test of the store.

**It takes.** One ordinary fault, and its usual remedy. No race.

**Trigger.** A node has 20 rotten slivers. Its disk fails every read when `fsck` begins. The disk is mended and the node restarted, while another node is still reading, as it would be for days on real disks.

**Seen.** "20 blobs checked: 0 degraded, 0 unreadable", exit 0, and no node named as unchecked. The node had read nothing. A second `fsck` found the 20 slivers, and 9 degraded blobs.

**Cause.** A pass in which every read was refused still ends with `record.scrubbed = began` (crates/node/src/scrub/schedule.rs, `finish`), which is saved in the ledger. That the disk refused is only in memory (`Scrubber::refused`, scrub/mod.rs). After a restart the node loads the record, has nothing due, and `Node::scrub` answers that it is done. The job then asks only what is in memory.

**The same mistake.** The same holds for a pass that is resumed from its saved place after a restart.

**Why it is open.** No fix has been tried yet. Suggested, from reading: don't advance `scrubbed` for a pass with a refused read, or keep the refusal in the `ScrubRecord`.

**Test.** `scripts/repros slivers-5` runs [its script](../../repros/slivers/fsck-passes-a-disk-that-refused-its-reads.py), which is expected to show the bug.
