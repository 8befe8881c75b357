# slivers-5: `fsck` passed a node whose disk had refused all its reads, once that node had restarted

**Found by** an independent test of the store.

**How it showed.** A node has 20 rotten slivers. Its disk fails every read when `fsck` begins. The disk is mended and the node restarted, while another node is still reading, as it would be for days on real disks. "20 blobs checked: 0 degraded, 0 unreadable", exit 0, and no node named as unchecked. The node had read nothing. A second `fsck` found the 20 slivers, and 9 degraded blobs.

**Cause,** as the code then was. A pass in which every read was refused still ends with `record.scrubbed = began` (crates/node/src/scrub/schedule.rs, `finish`), which is saved in the ledger. That the disk refused is only in memory (`Scrubber::refused`, scrub/mod.rs). After a restart the node loads the record, has nothing due, and `Node::scrub` answers that it is done. The job then asks only what is in memory.

**The same mistake.** The same holds for a pass that is resumed from its saved place after a restart.

**Fix.** A sliver now passes an `fsck` in one place, [`Node::check_slice`](../../crates/node/src/scrub/mod.rs). The job's question carries its commit number, and a slice's scrub record lists what its last pass could not verify. The node answers from memory only for what a pass of its own has read since then and found sound, and reads the rest at once. So nothing that the job believes of the scrub, and no restart, switch or failure, can make a sliver pass unread. A node that has yet to check its roots after a rebuild doesn't answer.

A job passes only if it also has no node that could not be checked, and has missed none of the blobs that it names: `FsckJob::has_passed`.

**Test.** `a_node_answers_from_memory_only_for_what_it_has_read_in_the_job`, and `scripts/repros slivers-5`.

**Cost.** Fields in `Check`, `SliceCheck` and `ScrubRecord`; a slice that arrives during a job is read a page at a time, with more seeks.
