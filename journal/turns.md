# Reading back in turns

**The problem.** [Reading everything back](reading-back.md) in each weekly change costs a disk with 22.5 TB 1,170 TB a year, against a rating of 550, and is one T of a bound of 2.5.
No schedule that reads less can keep the promise about silent rot with certainty: each epoch may damage f slivers of one stripe that the next change won't read. So one turn stays the default, and more come with [a stated chance](../docs/guarantees.md#reading-back-in-turns).

## Options

The first three were judged by a Monte Carlo model, before anything was built. It counted the runs in which a change finished with over f slivers of a stripe bad.

- **Turns alone,** or with the damaged slice read whole: 100 of 100, when f shards of one stripe rot each week.
- **Turns, and every holder reads a lease in which a checksum failed:** 0 of 100 for that, but 100 of 100 when 200 leases rot at once with f = 20.
- **Turns, and both:** none in either. Chosen.
- **A certain promise, paid for by the slack** needs (K + 1) f ≤ 150, so f = 16 for eight turns. A bad week's crashes would use that up.

## How it is built

- **An arc of a circle, and not `hash % K == turn % K`.** With remainders, a change of K begins another cycle, and some leases wait for both. An arc begins where the last ended, so the setting can change at any time, and fixity dates go on through it.
- **The ledger widens the reading, and the node doesn't.** A node only reports damage, until its assignments show it. So a restart forgets nothing that the ledger has heard, and one counter tells which reports are too old.
  The first version kept that counter across switches, and a node with one turn reports 0: going back to one turn would have stopped every change. Rereading found it.
- **Damage that an editor's read or `fsck` finds is reported too,** and the next change follows it up. Otherwise healing it would destroy the evidence.
- **A bad sector names its lease, and a short or missing file doesn't.** Both give a short read, so the store then looks at the file's size. After a restart any sliver that is still doubted names its lease, since the log doesn't say why.
- **The bound** grows by the most that a suspect lease can hold, until all is allowed for, and by 30 s at most for leases that are named just before it. Past that the change is late, and still reads them.
  A volume with 1,024 suspects is read whole, which bounds the list.
- **The change after a rebuild of the ledger reads everything,** since the arc and the suspects are lost.
- **A successor reads all that it has** until a change has finished, because nobody can tell whether it had an older copy. So a change that supersedes a handoff may have the bound of one turn.
- **The handover of the record of edits** has its own list in a node's report. The ledger still has one state for both, so a slice that is overdue only for the record is read whole.
- **Sums before giving up** count only for holders that have answered. Nobody makes a dead holder's sum, and its stripe would never be named as lost.

## What a review found

Both were shown on real processes, once each.

- **One full disk kept lost stripes from being named, and a change from finishing.** At first any sum that was left kept a stripe from being lost. With 200 of 1,000 shards emptied at f = 75, and one of those four disks full,
  `status` named no blob. With that node pinned by `maintenance`, a change with a bound of 20 s still ran after 54. Leaving full holders out would have named blobs as lost that making room brings back.
  So the node now works out whether the sums lead to a decode. If they do, it still waits for them, on a full disk too.
- **Rot on a leaver names no lease,** though a leaver is read whole, and its copy is then deleted. One found 17 rotten slivers, and the others read only their turn. The stated chance counts only on turns, so it stands.
  The first fix had a change wait longer for a failed holder. Both are fixed now: [turns-1](bugs/turns-1.md), [turns-2](bugs/turns-2.md).

Left as it is: a missing or short file is reported one heartbeat later than a failed checksum. If it is healed within that time and the change finishes, the next one reads the slice whole.
A stripe that 3f shards lack is named as lost untried, until its sums have been made. Of 200 random such losses, sums saved none with the default shape or the profile's, but 188 with f = 75 and columns of 5.

## Measured

Twenty real nodes with the profile, in memory, and eight changes that move nothing, once each. The figures are parts of what is stored.

| | slivers and lists read in a change | in all eight | bytes that the processes read in a change | slivers with one turn |
| --- | --- | --- | --- | --- |
| `--disk-kind flash`, 1.4 GB | **10.5 to 13.4%** | 100.0% | 13.2 to 16.5% | 100% |
| `--disk-kind hdd`, 7.4 GB | **37 to 39%** | 306% | 38 to 41% | 100% |

### The log

The aim was 15%. A small hard disk missed it, because every change passed over the log that a restart would replay. By the difference that was 110 MB of a node's 370.

- **Reading only the records' headers, or only the slivers in their turn,** saves bytes and no time: they lie all over the log.
- **Flushing it** leaves nothing there that matters. Memory has those slivers, and would soon have written them anyway. They then take their turns in their files. Chosen.

With that, the processes of the same cluster read **11.0 to 14.2%** of what is stored in each of eight changes, and 103% in all, by `rchar`, once.
It cuts each open extent in two, once in a change. If the flush fails, the log is read as before. With one turn it [now does the same](bugs/stripes-2.md). Nothing has changed on flash, whose slivers stay in the log.

## In the simulator

The attacks have n = 1,000, f = 75 and eight turns, on 40 nodes. No seed failed.

| | seeds | with a part switched off |
| --- | --- | --- |
| `--turns one-stripe`: 25 or 75 slivers of a stripe rot in each of 12 epochs, and then three nodes crash | 200 | without following the lease, the first seed fails |
| `--turns whole-slices`: two slices rot in 12 leases | 4 | without following the slice, the first seed fails |
| `--turns beyond-decoding`: 150 shards are gone, and 10 more slivers have rotted | 40 | without the sums, four seeds were stopped unfinished, after 20 times the usual processor time |
| `--case in-turns`: drawn clusters and faults, with eight turns | 16 | |

The last case first failed because the ending waits for the routine scrub, which rests. It now goes back to one turn before that, and so shows that the scrub resumes.

## Not done

No change was timed on real hard disks; [emulated ones were](long-runs.md). The model check still has one turn.
