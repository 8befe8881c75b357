# One sync for a mark and its edits

## The problem

A gateway has 2f + 1 nodes store the high-water mark and a page of edits before it answers an upload. Each node synced five times for that: both identity files
for the mark, `edits-0` for the page, and both identity files again to note its last row. At 1,000 nodes that was over half of an upload's 1,950 syncs. On a hard disk it was five
seeks in series, 55 to 70 ms, and in a trace of one node it was 273 of 569 syncs.

## Options

| | syncs | |
| --- | --- | --- |
| note the last row with the next mark | 3 | Not built. Simple, but two are still waste |
| a record in the log | 0 or 1 | Not built. It shares a commit, and so waits for one: up to 100 ms on a hard disk, and behind a step of a checkpoint. Replay, checkpoints, searches and the reserve would all have to know about marks. And a start that misses a record can't tell that from a torn one |
| the mark in the page's frame in `edits-0` | 1 | Not built. A frame that makes no sense may be torn or unread, so a rebuild could miss the newest edits without knowing |
| **a file of two slots, written in place** | **1** | It needs no space and changes no metadata, so it is one seek, and waits for nothing |

The log would save that one seek on a disk that is committing anyway. At 400 uploads a minute it is 5% of a disk that stores every mark.

## How it works

The `marks` file is 64 KB: two slots, each twice. A write puts the marks, the last row, and every page that the record's own files lack into the older slot, and syncs. After about
thirty pages those are packed into `edits-N`, at one more sync. The identity files get the marks at their next save, which a heartbeat causes as before.

**Each sector has its own checksum, and names its write.** Two files could be trusted because either had the last value. One file can't: a slot that makes no sense is either a write that was never confirmed, or a
confirmed one that the disk won't give. With a checksum for the slot, every power cut would look like damage. With one for each sector, a torn write shows sound sectors of two writes, and damage doesn't.

**The old way stays, for whenever the file can't be used:** a disk that filled before it was made, a page of over 15 KB, a failed write, or a start that couldn't read it. Such a start leaves the file alone, reads it again
as it does [what it doubts](doubts.md), and tells a rebuild that it may be hiding the last edits.

**What it gives up.** The newest marks are in one file until the node's next own mark, 0.1 s times the number of holders later. Both copies lost, and a restart before the file is next written or read back, leave
the node with that earlier mark, as if its disk had gone back so far. Before, that took both identity files.

Earlier programs would overlook the file, so the data directory's version is now 3. Version 2 opens as it is.

## Measured

Ten nodes on emulated hard disks of 8 ms and 200 MB/s, with the grid, stripes of 230 KB, 200 uploads and 200 whole reads a minute, and `--dead-after 5s`. That is a quarter of the hard-disks workload, with about
its load on each disk. Runs of 45 s on a crowded machine, so only the counts mean much. The "after" also has the commits that lie between the two, but not the narrower set of marks.

| for each disk | b7cba580, two runs | after, one run |
| --- | --- | --- |
| busy: median; worst | 38%; 39% | 31%; 32% |
| seeks a second | 38.2, 37.8 | 29.6 |
| flushes a second | 21.6, 22.2 | 14.2 |
| one node's syncs for marks and edits in 30 s, its own too | 273 | 106 |

That is 0.82 of the busy time, where 0.7 is wanted. The full workload has not been run. In the store's test, 200 marks with a page each take under 220 syncs.

## Where the other seeks go

Estimated from the system calls of one node, a second:

| | seeks | the least, or what would help |
| --- | --- | --- |
| the log's commits | 5.3 to 5.7 | 3.3, one for each upload. A burst's first stripe is committed alone, and the rest then wait 100 ms |
| checkpoints | about 5 | Each 32 MB they add to some 25 files, and take five more seeks. The syncs of one step already share the file system's commit, and that of the folder costs next to nothing |
| editors' reads | 4 runs | |
| spot checks | about 3.5 | 16 probes for each `--dead-after`, up to 10 s. Only flash spreads them over 10 s |
| the node's own marks, and its copy of the edits | 2.7 | They fall with the number of holders |
| reading a register's block, to write a part of it | about 1 | None |
| the scrub, and the rest | about 8 | Not taken apart |

[A later change](long-runs.md#the-newcomers-writer) goes after two of these. It commits a burst when it has ended, at no more than today's ten commits a second on average. It makes a checkpoint each
three segments, which keeps about 64 MB more in memory and 128 MB more of log. A disk is then [26% busy](long-runs.md#with-turns-and-two-patches).
It adapts two of the store's tests, and is only a patch because no other crate's were run. With it, docs/guarantees.md's "100 MB to 1 GB" of log and store.md need new figures.

## What failed

- A start that couldn't rule out a later value at first used none, though the one that it could read was often the newest.
- The first power-cut test took every page that a start had listed as a promise, even one whose call had failed. That failed at one seed of 200, and holds for confirmed pages. `edits-0` is read without a sync, as it always was, which is the likely cause.
