# last-1: a node wrote over the edits that it couldn't read

**Found by** an independent test of the later fixes.

**Seen.** Reads gave EIO or zeros during the first edit after the nodes' start, as on shared storage. Later, on sound disks, a rebuild needed `--abandon-edits`, and all five earlier keys answered 404.

**Cause.** `Edits::find_ends` took blocks that made no sense for free ones, since the room that is taken ahead was zeros too.

**Fix.** A free block says so, with an empty frame. No block is written over unless it has been read as free, or as pages that have since been packed. Otherwise the file grows.

**The same mistake,** fixed with it:
- `Edits::forget` deleted a file whose newer pages couldn't be read. One with any block that makes no sense now waits for `--delete-after`.
- A search of what was [set aside](../doubts.md) let a sound sliver go if the index had any copy. That copy is read first, and must have the same root.
- A start dropped garbage at the end of a full `wal-N`, where a commit's later records can begin. It is set aside like any other, and a segment is cut to its length when it is closed.
- A start that couldn't read its checkpoint could give its new index the old one's name. If it saved no checkpoint, the next start believed that index, and deleted the files that it lacked. Such an index gets a random name.

**Tests.** `no_page_is_written_over_because_it_could_not_be_read`, `a_file_that_cannot_be_read_expires_only_after_the_wait`, `what_was_set_aside_is_not_let_go_for_a_copy_that_has_rotted`,
`a_checkpoint_that_can_be_read_again_does_not_lead_to_the_index_that_was_made_without_it`, `nor_for_another_stripe_of_the_same_number` and `a_record_at_the_end_of_a_full_segment_outlasts_garbage`.

**Cost.** The room for edits is written, and not only allocated: one more sync for each 64 KB. A page of over 2 KB is packed at once. Room that an earlier version took is not used,
so a disk that is full to the last block when it is upgraded stores no edits until it has some.

Identity files were [written over](identity-1.md) in the same way.
