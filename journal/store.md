# A node's disk

`crates/store` must acknowledge an upload after one sync, hold a 20 TB hard disk in little memory, restart in seconds, and give
space back while uploads go on. It must also fit 2,000 nodes on one test machine.

## The problem

0.1 kept every sliver where it was first written, in one log, with a 64-byte entry for each in a sparse file. That suits flash. On a
hard disk it was a seek for each sliver: for each GB, uploads took 240 to 290 s of the disk, whole reads 220 and a handoff's source 270.

## The layout

**One log.** Every change is a record. One thread writes all that is waiting and syncs once, on a hard disk at most each 100 ms. A
prototype with a file and a sync for each shard was 6 to 45 times slower.

**A file for each 1,024 extents of a slice and axis.** It is only appended to. A *piece* is a run of one extent's stripes: their entries,
and on a hard disk the slivers. A table in the file says where each piece is. So the file's name is the top of the index, and a cold read is
the inode, the table and the piece. A release deletes files.

**On a hard disk slivers are gathered.** They stay in memory, as well as in the log, until their extent has been idle for four segments of 32 MB,
or has the blob's last stripe. The oldest go sooner if 600 MB or 30 segments are waiting. Between two stripes of an upload the log advances by
(open extents × a sliver), 22 MB at any load, so no timer and no hint from the gateway is needed. Segments are then renamed and written
over, which halves the cost of a commit ([page-cache](page-cache.md)). A repair of 256 KB or more goes straight to its file.

**On flash they stay in the log,** and the slice files hold only entries. A removal punches holes in the log, as in 0.1.

**The index** has what each file holds, at about a byte an extent, and its last 32 pieces, which saves writing a table for each.
A checkpoint appends the files that changed. If it is lost, it is rebuilt from the files' trailers.

**Compaction** rewrites the file with the largest share of garbage while garbage is over a ninth of what is stored. Under 3% free it
punches holes instead, since it has no room to rewrite. A removal must write before it frees anything, so a [reserve](full-disks.md) is kept for it.

**Rot.** All but the slivers is written twice over. A sliver that fails its checksum is [doubted](doubts.md), durably, and healed. On flash, slivers whose
entries are lost are found again by a walk of the log. A lost table is [pieced together](bugs/store-6.md) from the headers, and a file that is
missing or short is found by an [audit](bugs/store-2.md).

## Options, by arithmetic

| | why not |
| --- | --- |
| a file for each slice, in order of arrival | 20 gateways interleave their leases for days, and repair asks in order of number: a seek for each piece |
| the whole index in memory | 2 GB for the 170 million pieces of uploads that came through eight gateways |
| writing all the held sets at each checkpoint | 30 to 200 MB each 13 s, more than the uploads |
| holes on a hard disk | new data lands in them, 900 KB at a time |
| timed reads, to tell the kind of disk | a new store has nothing to read but what is in the drive's cache. Virtual disks get timed syncs |

## Measured

`cargo bench -p store --bench hard_disk`, on XFS on an emulated disk of 200 MB/s and 8 ms seeks. Single runs, on a busy machine, so the figures are
the disk's own count of its busy time. The benchmark has 750 extents open, through 20 gateways, with slivers of 29 KB. We gave
the same uploads to fjall 3.1, an LSM tree, with a keyspace for each slice, 600 MB of memtables and no compression.

| seconds of the disk for each GB, with 3.5 GB stored | this store | fjall | fjall, values apart |
| --- | --- | --- | --- |
| uploads | **67** | 133 | 85 |
| bytes written for each byte uploaded | **2.0** | 7.7 | 2.3 |
| whole reads | **25** | up to 46 | up to 47 |
| a handoff's source | 17 | **7.4** | 17 |
| a handoff's destination | 9.3 | | |

fjall's reads include what it compacted meanwhile. Its plain tree hands over fastest, because it has sorted everything, but 7.7 times 77 TB a year is over the disk's
rating before it has a full disk's levels. Of our 67 s, about 41 are the commits themselves.

Our 17 s is for 320 files of 10 MB, each still in small parts. With 40 extents open, which is as many for each file as the archive has, files reach 300 MB:

| 5 GB | a handoff's source, s a GB | space wasted, with the log |
| --- | --- | --- |
| as filled | 10.1 | 4 to 8% |
| after ten rounds of a random tenth deleted and replaced | 8.3 | 12.5 to 13.4% |

With 750 open, the log alone is 1 GB, and a store of 4 GB wasted 22 to 26% after those rounds. On a real disk that GB is nothing.

**A restart,** with 25 million extents of one byte in 24,700 files and a full log, took 8.7 to 9.5 s in four runs, and 650 MB. Five seconds of it are the log. A variant with preallocated segments took 9.4 to 10.8 s, at a load average of 600.
A cold extent took 2.6 seeks. Those files are small, so their tables and pieces lie closer than they would.

**On flash** (`--bench uploads`, 20 stores, four alternating pairs with 0.1's store) p50 was 40 to 46 ms against 41 to 52, p99 48 to 86 against 52 to 162,
and the peak 1.6 to 2.1 GB/s against 1.8 to 2.2. It took about a quarter more processor, and the first reading back was about half as fast.
A sliver costs about 210 bytes, where it cost 85.

**A whole cluster,** 40 nodes on such disks under the archive's load for each, with three replaced and one of those crashing (one run, on a busy machine): the disks were 32% busy
when calm, upload p99 was 564 ms and then 541 in the change, whole-read p99 1,153 and 681, and no node had over 264 MB. New disks filled at 41 MB/s, short of the 50 that we want. The
leavers were 80% busy: files this small have a seek for nearly every piece.

## What failed

- **An append began with a read.** Each started on a new block, but the last had ended within one, and XFS read that block to fill it with zeros. Padding the end took uploads from 91 s a GB to 69.
- **Allocating each log segment whole** saved a restart 130 seeks. But a commit that ran past the end had XFS allocate as much again, and keep it: 1.7 GB.
- **Several files to a step of a checkpoint** suit a hard disk, where they share a seek. On flash four took p99 from about 60 ms to 110.
- **The scrub took a seek for each gathered sliver,** since it reads those from the log. It now reads through the gaps.
- **A salvage that lost its list.** A restart noted missing files only in memory. After a second restart their half-filled successors hid them. The power-cut test found it.

## Tests

They run the real store on a disk in memory that keeps or loses each unsynced sector, hole, size and name, and whose failed
syncs behave as Linux's do. At every step of 18 random workloads, on both kinds of disk, they cut the power (and again during recovery), kill the process,
or fail the call. Others flip bits in every kind of file, wreck files, and forge valid checksums over garbage. Of 13 bugs planted in the new steps, ten failed a test
at once, and two tests were added for the other three.

0.1's tests found two bugs that still shape the code. No call succeeds until a failed commit is durably cut off, or it could come back after a power cut.
And a hole counts as punched only once its own segment has been synced.

## Known limits

- **Random deletion is dear.** At this much garbage the worst file is about a fifth dead, so each deleted byte has about four read and four written. An archive that deletes at random
  as fast as it uploads would add about 600 TB a year to each disk. Handoffs compact for nothing, and so does deleting the young.
- A disk that was filled wholly through eight gateways has 170,000 files. By arithmetic, listing them takes a restart 14 s more.
- A hard disk's log keeps about 100 MB that holds nothing, which matters only in small tests.
- Repair's writes and compaction don't wait for editors as its reads do. An editor may wait for one step of them: 8 MB on a hard disk, 2 MB on flash.
- Punching is taken to be atomic. If a power cut kept half of one, those blocks could leak.
