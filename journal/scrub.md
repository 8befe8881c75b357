# The order of a scrub

The store has since been [replaced](store.md), and a pass now goes [slice by slice](fsck.md). This page is about the first one.

**The problem.** The scrub read stripe by stripe, and was paced by bytes. On a large fleet a node has 56 KB of a stripe, among those of
15 other volumes, so that was a seek for every 28 KB. A twentieth of the default repair rate is then 180 reads a second, which is all that
a spinning disk has. We saw it on 400 nodes that share a disk (`calm-400`): a minute after they started, their scrubs made 20,000 to
26,000 reads a second, and the median upload went from about 110 ms to between 188 and 404.

## Options

- **Charge each read as a seek.** One line, but by arithmetic a pass over 20 TB would take four years. Not built.
- **Walk the log alone.** Its reads are long, but it can't see what is missing: a lost segment, a header that has rotted in both copies,
  or a bad entry in the index. Not built.
- **Sort the index's entries by position,** a window at a time. Leases and healing mix the order, so no window is sure to be enough. Not built.
- **Walk the log, and read by name whatever the walk didn't vouch for.** Chosen. A pass begins with a copy of the bitmaps of what is held.
  It clears a sliver's bit if the index points at that record and the bytes match. Whatever is left takes the ordinary way, which alone may call
  a sliver rotten. So a fault in the walk can cost reads, but can't lose a sliver.

A read is a second's share of the rate, up to 2 MB, because a helper that has just paid for one makes a rebuild wait.

The index is still read through the cache, an entry at a time.

## Measured

`calm-400` again, once, at 903190f, with `scripts/watch-disk 5` (at b2838ed). The machine was shared with other clusters, and its host withheld 31 to 49% of the
processors' time, so it was overloaded before any scrub began. The reads are a fair count; the times can't be set beside those above.

| seconds after the start | the disk's reads a second | the disk was busy | median upload |
| --- | --- | --- | --- |
| 36 to 60, before the scrubs | under 10 | 46 to 63% | 2.6 s |
| 60 to 80, during them | 1,400 to 1,600, and then 270 | 87 to 100% | 7.2 s |
| 80 to 101, after them | under 10 | 72 to 82% | 1.2 s |

So the reads are about a fifteenth of what they were, but **uploads still felt the scrubs**, and the slowest took 14 s. None failed or was retried.
The bytes are the same as before: 400 nodes that start together, each taking its 2.5 MB/s, ask one disk for 1 GB/s. It gave up to 830 MB/s, and a write
took 60 to 70 ms instead of 4 to 8. A node with a disk of its own asks it for a 400th of that.

## What failed

The first test of it found a sliver that the pass had kept and a read then refused. The test's bad block was in an index file, and a
checkpoint had written a good entry from memory onto that block after the pass. The test now saves every entry before it does the damage.

[An independent check](independent-check.md#the-last-round) found three more, all mended. Rot that the walk saw was forgotten only when the pass ended; now
it is read by name at once. A lost file's slivers were forgotten 64 to a commit, with a line of log each. And a file that was deleted while
open went on being read and written, so a pass now opens every file afresh. What the walk can't see still waits for the end of the pass:
a lost file, a lost header, and all in a read that met a bad sector.
