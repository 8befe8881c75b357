# A node destroys nothing on its own guess

The store used to forget a sliver that failed its checksum, and a start punched out whatever didn't parse. Probes of the disk were to tell rot from a
fault that passes. There were [four](bugs/slivers-1.md) [ways](bugs/slivers-2.md) [round](bugs/slivers-3.md) [them](bugs/disks-3.md), and on shared storage
every node made the same wrong guess. The probes are still there, since they save needless repair. Nothing is lost if they are wrong.

**Doubted.** A sliver that fails a check keeps its entry and its bytes. It counts as lacking, so it is healed, and is never served, acknowledged or handed over.
Garbage collection, the check for strays and a rebuild's scan still see it. The doubt is in the log, and then in the index with the rest of its file's description:
a list in the checkpoint would be 40 MB for a whole disk, and be written with every 32 MB of repair. It is read again around the cache within a second,
then after a quarter of its age, and at least every 10 minutes. That is also done at each start, and when a disk that failed its spot check passes one.
A pause is also twenty times what the reading took, up to its age or an hour, so that bad sectors don't keep the disk busy.

**Set aside.** Blocks of the log that begin no record, slivers in its last commit that fail their checksum, and slice files that a missed record may name are listed in the checkpoint.
They are searched on the same schedule, and what is found is put again. They are freed once they have made no sense for `--delete-after`, by a node that may delete,
or sooner if it is low on space and [has replaced them](bugs/doubt-4.md).
A restart begins that wait again. The stale blocks of a hard disk's last segment can't be told from garbage, so they are set aside too. A [filler](bugs/reap-1.md) before them says that they are no sign of a lie.

What a start has passed over, the next one passes over too. Later records were written without knowing of it, and an earlier one that turned up would change their meaning.
So the start saves its checkpoint again with the list, before it commits anything.

A slice file that the index doesn't name is only kept, and is searched once its record turns up. Adopting it was weighed: but it is usually a put that failed, or an unfinished compaction,
and a removal that was acknowledged since would be undone. If the index is lost, every file that isn't wholly understood is searched.
One that is searched is adopted if its trailer can be read and its range has no other file. Otherwise it is copied.

**Strays.** What turns up may be another upload's sliver, which a rebuild of the ledger had removed. So a find, or a lost index, withdraws the disk's note that its roots were checked.
In a cluster that has been rebuilt the node then asks the ledger for every root again, and counts against f meanwhile (`a_sliver_that_comes_back_has_the_roots_checked_again`).

**A previous holder** that doubts a stripe, or has anything set aside, answers as one that is salvaging. So it isn't released if the stripe seems lost (`a_leaver_that_doubts_a_stripe_is_not_released_and_brings_a_lost_blob_back`).

**A table that was pieced together** may lack a sliver's newest piece, and lead to an older copy. The first version trusted one that had some piece for every sliver, and
`reads_that_lie_for_a_while_cost_a_running_store_no_sliver` lost three slivers by it. Now nothing is freed on its word, and it is saved only after every sliver has been read by it.

**What only a restart reads** is verified after each switch: the records in the log's tail, the index, the checkpoint and each file's trailer. If any is flawed, all is flushed and the index rewritten,
or the file gets a new trailer, and then it is verified again. Writing it all afresh at every switch was weighed. It is simpler, but a full disk could never finish a change.

The store's tests and the simulator (`--storm lying-disks`) have a disk whose reads give zeros or errors, for some blocks or all, and whose cache keeps the zeros. It always answers for the identity, so no probe helps.
On real processes, with both probes made to say that the disk is well, the four bugs' scripts lost nothing. In slivers-2's the nodes doubted 57,785 slivers, and all 40 blobs were back 27 s after ext4 worked again.
Its script needs [a patch](patches/no-probes.patch) for this, as does disks-3's with a real delay. The nodes then write during the fault, and ext4 [destroys inodes itself](bugs/atime.md) unless it has them cached.

## Every place that frees bytes

| where | what | why it may |
| --- | --- | --- |
| `Writer::remove` | slivers | the ledger has condemned them, or named another root for their number |
| `Writer::forget_wrong` | one sliver | it passes its checksum, so it was read rightly, and is proved wrong against its stripe |
| `Writer::forget_doubted` | doubted slivers | the disk is full, they have been doubted for `--delete-after`, and [others have n − f shards](bugs/ruin-4.md) of their stripes |
| `Writer::write` | a doubted copy | its replacement is synced first |
| `Reclaimer::reclaim` | a record's blocks | the header was read, and the index places none of those slivers there. It keeps what is doubted, set aside, wanted by a salvage, or known only by a guessed table |
| `Writer::commit` | a slice file | a synced record has emptied it, or replaced it with its compaction |
| `Rewrite::step` | the old file | the new one has every sliver, each verified as it was copied (on flash, every entry). A file with doubts, a guessed table or anything set aside isn't rewritten |
| `compact::punch` | dead pieces | the real table names none of them, or all that is held has been written since, and a piece whose header can't be read stays whole |
| `Log::release_before` | a `wal-N` | a checkpoint needs none of it, and none of it is set aside |
| `Segments::delete_empty` | a `log-N` | the file system says that it is all holes |
| `Log::trim`, `Appended::undo`, `go_on_with` | a write of our own | it failed or was abandoned, and was never acknowledged |
| `recover` | files | a replayed record has dropped them; or the index and the whole log were read, and neither names them; or they are an older index, or a `wal-N` from before the checkpoint |
| `search::free` | what was set aside | it has made no sense for `--delete-after`, nor just now, and the disk answers. In a `log-N`, all entries are read first, and what they point to stays. A file that waits for its record stays as long as any blocks do |
| `Store::free_replaced` | a slice file that was set aside | the node is low on space, and has just read a sound sliver of each stripe in its range that a vouched view calls live. What it acknowledged before its start can be certified no more |
| `OldCopies::punch` | a doubted sliver's blocks in the log | its entry was read, its replacement is synced, and its record's header is not whole. If its file was [ever adopted](bugs/ruin-2.md), those blocks are set aside too |
| `Search::take_in` | a slice file that was set aside | a sound trailer ends it, and of every sliver that that names the store has a copy with the same root, just written or just read |
| `Search::blocks`, `Search::of` | a record that was set aside | it has been read, and the same is true of each of its slivers |
| `Identity::look_again` | an identity file that was set aside | what it has is saved in the new one, or [a rebuild has passed it](bugs/ruin-3.md), or it has made no sense for `--delete-after` |
| `Edits::forget` | a file of edits | it has no row from the oldest on, and any block that makes no sense has made none for `--delete-after` |
| `Edits::add` | a block of edits | it has been read, and says that it is free, or its pages have been packed |
| `Log::append` | the stale end of a `wal-N` | it lies beyond all that this run has written there, in a segment that was released |
| `Reserve::spend`, `Spare::spend`, `condemned::save` | the reserve, the spare file, the collector's notes | they hold no sliver |

## What is left

- A sliver that is found again may be one that was removed. It is collected again.
- The list has at most 65,536 places. What a salvage can't read beyond that is not searched again.
- A doubted sliver of a lost stripe stays until its blob is deleted. Its file gets holes, and no compaction.
- A previous holder that has doubted a sliver counts against f until it is released, even if the doubt has ended.
- A hard disk usually sets the stale end of its last segment aside at a restart. For `--delete-after` it then tells its peers that it is salvaging, so as a leaver it stays while a blob that it lacks is lost.
- `fsck` and the scrub don't verify the log's headers, the index or the trailers. Only a change does.
- [Flash that has lost all its files](bugs/doubt-4.md) needs room for a second copy, and so does one whose [log of tiny slivers](bugs/aside-3.md) is garbage.
