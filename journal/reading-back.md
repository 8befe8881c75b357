# A finish rests on verified bytes

**The problem.** The promise is f failures in each epoch, for any number of epochs. A finish renews that budget, and it did so on the word of the nodes' indexes.
The scrub takes five to ten weekly epochs, so damage could add up unseen ([change-4](bugs/change-4.md)).

A sliver that is read early in one change is next read in the following one. So unseen damage spans two epochs, which is 2f, and a read can do without just that.

## Options

- **Count a slice that was scrubbed since the previous switch.** Damage then spans three epochs. Unsound.
- **Read a sample, or some of the shards in each change.** The damage may be in one stripe, on other shards each week. Unsound.
- **Read a node once rot is found on it.** Nobody finds the first. Unsound.
- **Read only the primaries under Red Stuff.** Sound, and it would save 47% of the reads. But rotten secondaries turn a cheap rebuild into decodes. Not built.
- **Have the scrub's runner make the pass, and go by its records.** It would resume within a slice. But its records outlive a disk, advance past refused reads, and date a pass by
  the live set at its start, which uploads keep adding to. Each change would also wait for thousands of calls to load and save them. Not built.
- **Read back what each slice held at the switch, and keep the outcome in the committee.** Chosen.

## The design

A switch makes every assignment's `Reading` *due*, and the heartbeat response lists those slices. The node takes a copy of each one's bitmap, which shares the store's memory.
So a new slice has nothing to read, one that comes back is read in full, and nothing that arrives later adds to the work: that is verified as it comes. Garbage is skipped. A previous holder reads nothing.

Each read checks the store's checksum and the gateway's. What it has lost is counted under the same lock that marks the stripes read, so no report has one without the other.
A stripe that the disk refuses stays unread, and is tried again after the rest. The reads don't take one of repair's few threads.

Until the bound is near ([change-19](bugs/change-19.md)), the reads spend only the part of the repair rate that has expired unused. Waiting for repair to be idle would starve them on a node that always has a little to do,
and taking turns would have spent the two seconds that Red Stuff's helpers save up. But a step does wait until no read for repair is under way, since a hard disk is scarcer than the rate ([change-18](bugs/change-18.md)).

Under Red Stuff a helper's scan goes around the page cache, and counts as reading back for its axis ([storm-1](bugs/storm-1.md)). What lies ahead of a scan is left to it.
Only sound slivers count so: damage stays unread, and is counted when reading back comes to it. The store's tables, and on flash its headers, may come from memory for all these reads, since a step of their own checks them on the disk.

Once the reading would take half of the time that is left, a read for repair goes around the page cache and counts as reading back ([change-19b](bugs/change-19b.md)).

While it is due, only `Fleet::blocker` and the time left look at it, so a healthy change keeps its margin. A holder that has failed, or that stays and has found damage, is waited for until the bound, and one that is only slow [until twice that](bugs/change-22.md). Beyond, it is waited for only if more than f shards would be lacking.
Then its slices are *overdue*, and count against f, through any later switch or handoff, until they are read. So do those of a node that returns with an old disk.

The ledger keeps which slices are done, and takes none for done while it is known to be lacking. So a restart repeats only those, and those under way: a sixteenth of a node in the archive, and up to 16 slices of one volume on flash.

## Measured

In the simulator's storms, with T = 60 s and f shards crashed at once:

| | every successor is ready | the change finishes | the bound |
| --- | --- | --- | --- |
| grid | 63 s | 118 s | 165 s |
| Red Stuff | 64 s | 125 s | 243 s |

With real processes, once each, at a reduced size, and on six cores of a machine that was overloaded by other work, so only the stalls mean much:

| | the longest stall of uploads; of reads | the change |
| --- | --- | --- |
| 20 nodes on one flash disk, 3 GB, one leaver crashed | 1.5 s; 0.6 s | 29 s, of a bound of 32 |
| 40 emulated hard disks, 13 GB, one leaver crashed | 2.6 s; 1.0 s | **90 s, of a bound of 42.** That was before the fix of [change-18](bugs/change-18.md). [Later runs](bugs/change-4.md#measured) |

[Sizing](../docs/sizing.md#reading-back) has the cost for 40 PB.

## What it leaves

A sliver that the gateway got wrong before it made its checksum [passes](bugs/A6.md). Reading back doesn't date a blob's fixity, so the routine scrub is still needed. It waits while a change is waiting for this reading.

**An independent check** read how a scan counts, and found no way to finish on unread bytes: by the page cache, the symbol cache, the other axis, a read from before the switch, compaction or a restart.
Rot in three epochs running lost nothing with real processes, on either code.
