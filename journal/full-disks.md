# Full disks

In 0.1 nothing refused an upload before the disks did. Twenty nodes on disks of 30 MB showed two ways in which a full fleet stayed full.

## A node that could no longer delete

A removal writes a record before it frees anything, so the store keeps a reserve. It deleted the whole of that for the first removal, and took it back
only before a put. A checkpoint, or another program, could have the space first, and then no removal was ever recorded again.

Now a removal takes a block of it, and twice as much each time that isn't enough. What a removal frees goes back into the reserve in the writer's
same turn. With somebody taking every free block between removals, the old store stopped at the third stripe of 119, and the new one removes them all.

A journal of removals that is overwritten in place would need no space at all, but is a second log to recover. So there is a limit: a writer that
wins the race for the freed blocks after 16 removals in a row can still drain the smallest reserve, and 16,000 the largest.

## The mark

**What is full?** A file system's own figures mislead. This machine's said 252 GB, with 25 used and 67 available, and a local cluster's nodes share one.
So a node's size is what it stores plus what it could still write, within its `--capacity`. On a disk of its own that is nearly `df`'s
percentage. On a shared one each node counts all the free space as its own, so the mark comes later than it should.

**Whose fill counts?**

| | |
| --- | --- |
| the fullest node's | one disk stops 3,000 editors |
| the average | fifty new, empty nodes hide that the old ones can take nothing |
| each node refuses for itself | those past the mark rebuild what they refused, at many times the traffic, and fill all the same |
| **the fullest, leaving out f shards of each volume** | the node without which there is no quorum |

**Where?** A plan fills a node to 90% at most. To replace a tenth of the nodes the rest must be under 81%, so the mark is 80%. At 1.63 bytes a byte, 40 PB
on 4,000 disks of 24 TB are 68%, and a node with 17 slices for 16 is at 72%. A week's uploads are 6% of those disks.

The gateways learn the fill when they renew their sessions, up to about 4 s late, which is 24 GB of uploads. Only new uploads are refused. Those that have begun
are at most 3,000 of 4 GB, or 0.02% of the fleet, and cutting them off would turn them into garbage, which counts as free, and so open the door again.
On disks of 30 MB those seconds are enough to reach 100%, so all that follows must work there too.

Condemned bytes count as free, and old copies that a change has yet to release don't. So after nodes are added, uploads go on when the change finishes,
which at full size takes days. Add them before the mark.

## A release that waited for a finish that waited for space

Full nodes lack a few slivers each, and not the same ones. With over f shards unready the change can't finish, and so releases nothing.

- *Release early on a full node.* A stripe could then have f shards that missed it, f that failed in the old committee, and more that fail in the new.
- *Don't count full nodes against the finish.* The same hole, if one of them had also lost slivers.
- *Keep a reserve for repairs.* No size is always enough, and another program may have taken it.
- **Count by stripe.** Healing already asks every holder what it has. If n − f of this epoch's holders have a stripe, it is as safe as one that was
  certified in this epoch, and a full node doesn't owe it. Every certified stripe had n − f, so this fails only if shards have failed too.

That applies only while over f shards can't be written, and only to slices with no keeper, so no old copy goes on the word of a node that lacks something.
The node still counts against the margin, and fetches the stripe once it has room.

## Plans went by what nodes declared

A disk that something else has filled is smaller than its node says. Measured sizes would be the true weights, but they waver, and every plan would move
slices for nothing. So a plan goes by the declared capacities, unless that leaves some node over 80% of its measured size. Then it goes by the measured sizes,
and also takes from full nodes the slices that they have yet to receive. If nothing fits those, the first plan stands.

## The mark left too little

At 80%, losing a tenth of the nodes leaves the rest at 89%, and plans stopped at 90%. A black-box check filled twelve small nodes, whose uploads stopped at 82%,
and killed one. It couldn't be replaced, with 18% of every disk free: the mark acts late, and slices are whole. The last tenth is kept for uploads during a change,
and those are refused by then. So a plan that replaces a failed node may now go to 97%.

**Left alone:** a full node tries to heal every 2 s, and asks its peers each time. With thousands of disks full to the last byte, that would be a storm of calls.

## The thresholds in release 0.2

**From 80% full, new uploads get 503,** with the cause `full`. Reads, deletes and uploads that have begun go on: one in parts has begun once a part is saved, and goes on until 90%. A delete takes [2f + 1 shards](record-of-edits.md#when-edits-are-refused-in-release-02) with room for its record. The rest of the space is for repair.
A node's `fill` is what it must keep, over what it stores and could still store, both with the store's headers and padding. What it or a running neighbour on the same file system is waiting to delete counts as free.
The fleet's is that of its fullest node, leaving out nodes with f shards.
`status` shows it, and warns from 70%. `shardtide nodes` shows each node's.
`retire` refuses healthy nodes without which the fleet would pass the mark, so start their successors first. If the next change would leave it past the mark all the same, `epoch plan`, `epoch advance` and `status` say so.

- **Add nodes and advance the epoch.** Uploads go on when the change has finished, so do it in good time. Except to replace failed nodes, which may go to 97%, no plan fills a node beyond 90% of its
  `--capacity`, and `epoch plan` says how much more that takes. If a change is already stuck on full nodes, advance with `--supersede`.
- **Deleting** helps after the grace period, which `shardtide retention` can shorten, once you have [lowered `least-grace`](../docs/undelete.md#the-least-grace). The bytes then count as free, though nodes keep them for
  `--delete-after`: three days by default, about twice that on a node that restarts daily, and nothing while it has under 10% free.

One node whose disk is full still serves reads, and counts against f once it has missed an upload. `status` warns of it. Free some space and it
recovers by itself; otherwise the next change leaves it only as much as fits. A process whose log is full goes on, and drops the lines.

## The last bytes in release 0.3

- On disks that are full to the last byte, nodes have space for the records of up to about 300,000 deletions. Later ones take effect, but get 503.
- A hard disk keeps a log of about 200 MB, even when every blob has been deleted. Long uploads can take it to 1 GB, or an eighth of the disk if that is less.
