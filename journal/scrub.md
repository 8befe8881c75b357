# The order of a scrub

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

## What failed

The first test of it found a sliver that the pass had kept and a read then refused. The test's bad block was in an index file, and a
checkpoint had written a good entry from memory onto that block after the pass. The test now saves every entry before it does the damage.
