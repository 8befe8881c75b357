# Deleting waits

Rule 6 notices a restored ledger by its ticks and by the database's own word. Rows that are put back by hand, under a coordinator that saw
none of what they lack, give neither sign once the ledger has ticked past what the nodes remember. Nodes then deleted certified blobs within
seconds. The plan was: delete only what the current view, and a view from at least three days ago, both condemn.

The nodes now [vouch for the ledger](vouching.md) before anything is deleted, so the delay is a second line of defence.

## What was wrong with the plan

A node of the full archive has 16 slices of about 27 million stripes each. These figures are for one such slice, with a tenth deleted at
random, and deletions keeping pace with uploads.

- **Old views are large.** A live set measured 3.4 MB, so a view is 54 MB. Two old views give a wait of three to six days, and nine give
  an eighth over three days, for 490 MB of a node's 2 GB. But only what an old view *condemned of what is on the disk* matters. Nine batches of that
  measured 2.1 MB for the slice, so 34 MB for the node. A released slice adds its own bitmap.
- **Two views aren't enough.** A slice can be released, come back, take new writes and be released again. Both ends of the three days
  condemn it, and the new writes would go at once. In the queue a sliver has to be condemned by every scan, and a new one has its own wait.
- **"Ago" must not mean before now.** An operator who notices stops the coordinators. The nodes' last view would then age, and they would delete
  in the middle of the rebuild. So the delay is measured up to when the current view was asked for.
- **Garbage is no longer empty.** The old sweep worked out all of it each second, and every 10 ms while deleting, a stripe at a time and under the
  node's lock. With three days' worth that took 41 ms a slice. A block at a time it takes 9. A scan now comes once for each 10 million stripes a
  second, which is every 44 s on a full node, and the queue is updated on a background thread (70 ms a slice, when first measured). A step of
  deletion checks only its own slivers against the view, in 0.05 ms a slice.
- **Restarts** begin the wait again, which is safe. A weekly restart makes it up to six days. A node that restarts daily deletes nothing
  until it has under 10% free, and then the oldest goes first, and only until 10% is free again. Three days of deletion are 2.6% of a 24 TB disk. (The oldest batch is [now saved](bugs/E7c.md).)
- **The delay hides bugs from tests.** A test that waits for a wrong deletion would wait too briefly, so the tests' clusters have a delay of 0.

A rebuild now brings back three days of deleted blobs, and will nearly always find fragments, since nodes delete at different times.

## Warning of it

"Condemned, and not remembered as dropped" is also true of every stripe that was delivered and never certified. Three ways round that:

| | cost | |
| --- | --- | --- |
| look for a tombstone for each condemned manifest | a read and a lookup for each blob, on a thousand nodes | an upload that fails at its last step raises it |
| a bitmap of dropped stripes in each lease | the live sets over again, in the ledger and every coordinator | exact |
| **a count of them in each lease** | two bytes for each 1,024 stripes in a heartbeat's answer | no false alarm |

A node sees stripes stop being live. If more of a lease's have than the ledger has ever dropped from it, the ledger has gone back, since nothing else
ends a live stripe. The node keeps no more state than before. It misses a loss that is smaller than the lease's earlier drops, and one that it
restarts across. Every node that follows the volume checks, so one is enough to warn.

That node also deletes nothing more until it restarts. It doesn't mark the ledger restored, which would stop the 404s too: one flipped bit in the
bitmaps of any of 4,000 nodes would then stop the archive, until a rebuild.
