# The repair rate, and the disk's scheduler

## A rate that nobody has to work out

The default was 50 MB/s. At 40 PB under Red Stuff that makes a bound of 34 days, in an epoch of 7. Any fixed default is wrong in the
third year, since the disks fill and are replaced by larger ones.

| option | why not |
| --- | --- |
| No limit: repair takes whatever editors leave | The disks' scheduler can't see the network, and a change would have no bound. |
| A controller that follows editors' latency | The bound would move during the change, and it is one more loop to tune. |
| **Derive it for each change** | Chosen. It is one division in the plan, which already knows the fullest node. |

The rate is what makes the bound three quarters of the epoch, and at least 50 MB/s. By arithmetic, disks that hold 16 TB get
53 MB/s on the grid, and 99 under Red Stuff.

A bound at a rate that the disks can't deliver would be false. So each node times its long background reads, with their waits for
editors, and [tests its speed](#timing-a-disk) besides. The plan goes by the disk
that is slowest after those of f shards, in either committee, since a change can finish without those. Going by the very slowest would let one sick disk
stretch the bound for everybody.

The first version left the fixed part of the bound
out of the division, which an independent check found with an epoch of 19 s.

## Timing a disk

A node reports the least of three figures. *Left* is the part of the time in which no editor's request was outstanding, or the scheduler's quarter if that is more.

| figure | known from | arithmetic |
| --- | --- | --- |
| background reads | 500 MB of them | bytes over time, with the waits for editors |
| repair's writes of 1 MB or more | 500 MB of them | bytes over time, times *left* |
| a speed test | the node's start | the slower of writing and reading, in the best of the last three tests, times *left* |

A test writes and syncs a block (b) and then a piece (w) beyond the end of the log, reads the piece around the cache (r), and cuts them off again. A piece is 256 KB, or 2 MB on a hard disk.
Repair syncs once for a step of k pieces, which takes b + k (w − b). It reads a piece in r, or on a hard disk in r + 2 b, since a piece's worth of extents lie in two or three places.
On the emulated hard disk that was 2.1 MB in 18 + 2 × 8 ms, or 61 MB/s, of which editors left 55%. The helpers really read 26 MB/s. Since [long-runs](long-runs.md#the-bound) a piece is charged two seeks in all, and those of sums are counted apart.

Tests come at doubling intervals of up to ten minutes, and after each 64 pieces that editors move, so they add at most 1.6% to what a disk writes. *Left* is a mean over as long as it takes to read what the node holds,
from 10 s to an hour. The figure changes only when it is off by a fifth, so that a change usually gets the bound that its plan told.

| not done | why |
| --- | --- |
| Time a read of stored slivers | A successor has none, and a few small blobs would time the processor. |
| Time a piece with its wait for editors | One request meets a whole burst or none, where a long run uses the pauses. |
| A scratch file | It would come and go under whatever copies the directory. |
| Time the simulator's disks | Their requests take no time. |

Limits: the bound doesn't foresee editors who get busier, or a disk that slows, after the plan. Slow disks with up to f shards still make a change late. A disk that compresses, or has a write cache, looks faster in a test than it is.

## The scheduler

A hard disk ignores priorities, so the only way to go behind an editor is not to ask. Background reads go one at a time, in pieces of
about 10 ms, and wait while an editor's request is outstanding.

That alone would starve repair on a saturated disk. The obvious guarantee, to wait at most three times as long as the last piece
took, breaks into every burst of a disk that is only half busy. So the share is kept as an account: service in the pauses counts
towards it, and a piece goes ahead of editors only when repair has had under a quarter of the last second or so. Both cases are table
tests. Only the second rule was built. Since [storm-1](bugs/storm-1.md), repair and scrubbing have an account each, and repair's also runs while it is idle.

One run each on an idle machine, on the grid, at 773f80b:

| workload | upload p99, calm and in the change | a new disk fills at |
| --- | --- | --- |
| flash that is half busy | 164 and 153 ms; 0.1 had 3.4 to 5.2 times calm | 20 MB/s, of the disk's 25 |
| emulated hard disks | 424 and 340 ms; 0.1 collapsed | 43 MB/s |

The code and the store changed too, and the scheduler was not measured apart from them. Repair's writes don't pass it: they take
turns with uploads' commits on the writer's thread. The older ways of pacing repair are all still there.

## The rate and a late change in release 0.2

**Its speed** needs no setting. Each change gets the repair rate at which its bound is three quarters of the epoch,
and at least 50 MB/s for each node. Very many small blobs double that rate at most, and then lengthen the bound.
If the disks can give less beside the editors, `epoch plan` goes by them, and warns of a change that may not fit.

**To hurry it,** `shardtide repair-rate 200MB`, which is what each node may spend a second, and works at once. Watch the editors'
latency in the console, and set it back to `auto` afterwards. If `status --json` has a `left_at_full_rate_seconds` far below its
`left_seconds`, the disks or the network are the limit, and a higher rate won't help.

**If it is late,** which is past its bound, `status` says so and names the nodes that it waits for, and those that they copy from. `shardtide nodes --unready` lists
all that lack slivers. A sick node is not waited for, and one that has failed since the switch and is well again only until the bound.
A slow one is waited for until twice the bound or until the next change is due, and then the change
*gives up* on it, as long as those together stay within f. Such a node keeps its shards and goes on healing. It counts against the
margin, and its predecessor stays `retiring`, until it is ready. Look at its log and its disk, and retire it if it gets nowhere.
Beyond f the change says that it can't finish: bring the nodes back, or plan round them with `shardtide epoch advance --supersede`.
Nothing is released until a change finishes.

**If a node stays `retiring`** after the change, a node that was to take over from it has failed or is unready. It is freed when that one has healed, or been replaced.
