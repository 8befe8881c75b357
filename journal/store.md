# A node's disk

`crates/store` must acknowledge an upload after one sync, hold hundreds of millions of slivers in little memory, restart in
seconds, and give a slice's space back while uploads go on. It must also fit 2,000 nodes on one test machine.

## The design

**One log.** A put is a record: a header that lists its slivers, then the slivers, padded to 4 KiB. One thread writes all that is
waiting and syncs once. A prototype with a file and a sync for each shard was 6 to 45 times slower. The log goes through the
page cache ([why](page-cache.md)). Repairs are cut into pieces of 2 MiB, and uploads pass them.

**No search tree.** Stripe numbers are dense, so each slice has a sparse file with a 64-byte entry at `(2 × number + axis) × 64`.
A lookup is one read. What is held is a pair of roaring bitmaps for each slice, which healing needs anyway. An embedded key-value
store would bring its own log, cache and compaction to each of 2,000 processes; we didn't build that. The first sketch had one
slot for both axes, but then a torn write of one sliver's entry could take the other's, already acknowledged.

**Checkpoints.** New entries stay in memory, so a commit touches no file but the log. After 16,384 slivers or 4,096 records they
are written out, one slice between commits, and then the bitmaps with the log's position. No timer is involved: an idle store
never wakes, and a small one has no index files.

**A restart** loads the bitmaps and replays the headers after them. Only a segment's last commit can be torn, so only its slivers
are checked, and against the disk itself, because after a failed sync Linux goes on showing bytes that it has dropped.

**No compaction.** A removal is a record. Once it is durable, each record that it touched is examined: read the header, ask the
index which slivers are still held, punch out the other blocks. That needs no reference counts, copes with blocks that neighbours
share, and can be repeated after a crash. Empty segments and index files are deleted.

**Rot.** Headers, checkpoints and the identity are written twice over, since losing one would lose many slivers or undo a removal.
A sliver or an entry is written once: when its checksum fails it is forgotten, durably, and healing puts it back. A header's
checksum covers a secret salt and its position, so a blob that contains a log can't pass for one.

**A full disk.** A removal must write before it frees anything, so a small reserve file (64 KiB, growing to about 0.1% of the
store) is given up for it. No put is taken until the reserve is back. (At first all of it went at once, and [could be lost](full-disks.md).)

## Measured

On a shared 32-core virtual machine with ext4, with other work running.

`cargo bench -p store --bench many_slivers`: 64-byte slivers in 16 slices, restarted with the folder dropped from the page cache.

| slivers | peak memory, filling | after a restart | restart to first read | finding the 0.1% that it lacks |
| --- | --- | --- | --- | --- |
| 2 million | 16 MB | 7 MB | 48 ms | 0.1 ms |
| 20 million | 17 MB | 9 MB | 36 ms | 1.0 ms |

Memory follows the number of gaps in the bitmaps, not of slivers. At worst, with stripes missing at random, it is a bit for each
stripe number on each axis.

Allocated blocks over sliver bytes, for one node:

| shards of a stripe | primary sliver | stored | overhead |
| --- | --- | --- | --- |
| 50 | 28.8 KB | 600 MB | 0.7% |
| 50 | 14.4 KB | 600 MB | 0.9% |
| 50 | 1.6 KB | 600 MB | 7.9% |
| 1 | 14.4 KB | 10 MB | 6.2% |

A sliver costs its entry and about 20 bytes of header, and a record is padded to a block. So an archive of nothing but the
smallest stripes, or a node with one shard of each, misses the aim of 3%. An empty store takes 8 KiB.

Removing 8% of the slices from 20 stores at once (4.4 GB, one disk) took 0.7 and 1.0 s, and raised upload p50 from 29 to 41 ms and
from 46 to 57 ms. Examining one record between commits instead of four made no difference that showed through the noise.

## Tests, and what they found

The tests run the real store on a disk in memory that keeps or loses each unsynced sector, hole, size and name, and whose failed
syncs behave as Linux's do. At every step of 8 random workloads they cut the power (and again during recovery), kill the process,
or fail the call, and compare the store with what it had promised. Others flip bits in every kind of file, wreck files, and
forge valid checksums over garbage to reach the parsers. Ten planted bugs, most of them a missing sync, each failed a test.
A full disk was also tried by hand on real tmpfs and ext4.

Two real bugs:

- A put's sync failed, and so did cutting its record off. A removal then found nothing to do and succeeded, and after a power cut
  the put came back. Now no call succeeds until a failed commit is durably gone.
- The debris of a torn commit was punched out without a sync. A checkpoint passed it, the power failed, and it leaked for good.

One wrong test: the sweep stopped at step 500 and asserted that no run was longer. Runs vary with how the writer's chores fall
between calls, and in 2 of 12 repeats one was. The sweep now goes on to the end of the longest run. For the same reason a
seed fixes the workload, but not every interleaving.

## Known limits

- A rotten index entry no longer says where its sliver was, nor how long. The space comes back with the next removal from that record, or
  [with a scrub](sick-disks.md#a-lost-index) once it has been healed, and `stored_bytes` is an estimate until the slice is empty.
- Damage that takes both copies of a header, such as a lost sector, leaks that record's space. If it is after the last checkpoint
  it also loses the record: its slivers must be healed, or its removal is undone and a scrub has to find what was punched out.
- Punching is taken to be atomic. If a power cut kept half of one, those blocks could leak.
- A lone sliver keeps the blocks that it touches and its record's header. That matters only for slivers much smaller than a block.
- Each checkpoint rewrites all the bitmaps. If they grow to many megabytes, it should write only those that changed.

## Two later failures

`wrecked_files_never_give_wrong_bytes` once found a sliver that was held and couldn't be read. The fault was the
simulated disk's: truncating within a block left the old bytes there, so a damaged index entry came back to life when
a checkpoint made the file longer again. It now zeroes them, as a real file system does, and the case is kept as a
regression. The test's checks are unchanged.

`a_call_that_fails_at_any_step_is_never_taken_to_have_worked` failed once on a busy machine, and its message was not
kept. Hundreds of repeats later it failed at seed 7, step 203, with a removed sliver's bytes still in the log. This
fault was the store's. The reclaimer had punched three records of segment 4 and not yet synced it when it was given a
record of segment 3. On finishing that segment it took every hole to be durable, segment 4's too. Then its work on
segment 4 failed, checkpoints no longer listed the three, and a power cut brought their bytes back for good. It leaked
space, and lost no data. Now finishing a segment settles only that segment's records.

With random sleeps before the writer's turns, that seed failed in the same way in 1 of 12,238 runs, and in none of
56,020 after the fix. That is too rare to prove much, so `turning_to_an_earlier_segment_leaks_no_record` takes those
steps without a thread, and fails on the old code.

The folder that the damage tests start from also depended on the writer's timing: with those sleeps it lacked one of its
kinds of file in 4 of 300 runs, which failed its own assertion. It is now made without a thread. The writer takes a turn
only while a call waits, and finishes its checkpoint before the first close, so every run damages the same folder.
