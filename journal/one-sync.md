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

## What failed

- The first power-cut test took every page that a start had listed as a promise, even one whose call had failed. That failed at one seed of 200, and holds for confirmed pages. `edits-0` is read without a sync, as it always was, which is the likely cause.
