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
editors, and reports the rate once it has seen 500 MB. The scrub keeps that figure fresh between changes. The plan goes by the disk
that is slowest after those of f shards, since a change can finish without those. Going by the very slowest would let one sick disk
stretch the bound for everybody.

Limits: writes are not timed, so a new disk that fills slowly isn't foreseen. The first version left the fixed part of the bound
out of the division, which an independent check found with an epoch of 19 s.

## The scheduler

A hard disk ignores priorities, so the only way to go behind an editor is not to ask. Background reads go one at a time, in pieces of
about 10 ms, and wait while an editor's request is outstanding.

That alone would starve repair on a saturated disk. The obvious guarantee, to wait at most three times as long as the last piece
took, breaks into every burst of a disk that is only half busy. So the share is kept as an account: service in the pauses counts
towards it, and a piece goes ahead of editors only when repair has had under a quarter of the last second or so. Both cases are table
tests. Only the second rule was built.

One run each on an idle machine, on the grid, at 773f80b:

| workload | upload p99, calm and in the change | a new disk fills at |
| --- | --- | --- |
| flash that is half busy | 164 and 153 ms; 0.1 had 3.4 to 5.2 times calm | 20 MB/s, of the disk's 25 |
| emulated hard disks | 424 and 340 ms; 0.1 collapsed | 43 MB/s |

The code and the store changed too, and the scheduler was not measured apart from them. Repair's writes don't pass it: they take
turns with uploads' commits on the writer's thread. The older ways of pacing repair are all still there.
