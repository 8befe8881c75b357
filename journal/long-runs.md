# Long runs on hard disks

**The problem.** A new hard disk filled at 22 MB/s, where a weekly change of 30 TB disks takes 90. And the bound had no time for the seeks of a storm ([C7](bugs/C7.md)).

## How we knew

We logged every request of ten emulated disks (200 MB/s, 8 ms a seek) while one was replaced under the editors' load. Each held 1.1 GB.

- A copy's batch was 3 MB of a *volume*, and so of two files at each end, with three batches under way. The leaver sought for nearly every request, and the newcomer paid eight seeks for each 3 MB.
- The others read 2.9 GB each, to read back 1.1. A slice's newest slivers lie all over the log, so the log was passed over for each slice, or sought through 30 KB at a time. That is nothing at 24 TB, and most of a small change.
- The check of the log ran beside reading back, and each sent the arm away from the other.
- A mark, and each step of the writer, is several requests. A background read slipped in before each.

## What was changed

1. **Copies go in runs** of 15 MB of one slice, if the receiver has a hard disk and the rate is 40 MB/s or more. The source finishes one long read before it begins another's, still in requests of 2 MB that wait for editors.
   The receiver appends 8 MB at a time as before, which the audit after a lost index covers. Such an append no longer begins in the rest of the last allocation.
   A run counts as one batch among the three that may be on their way, so a node can get 45 MB ahead of its rate, where it was 12. The watchdog gives it four batches' time.
2. **The log is read once,** first, in reads of 16 MB. The slivers that it finds sound there count as read back. The first version checked only the store's checksum there, and not the gateway's, which rereading it showed.
3. **Background reads wait for every write** on a hard disk, and not only for an upload's. They keep their quarter.

## The bound

The speed test gives the time of a seek, and the speed of a run: a piece of 2 MB and two seeks, or 80 MB/s on the emulated disk. It charged three, or five if the log was growing. T goes by that, times what editors leave.
We first charged one, for 116 MB/s, as the model had it. But the disks below read 52 MB/s in all with editors taking 40% of their time, which is at most 87 alone. And on a crowded machine a small change then took 52 s of a bound of 48.

On the grid, sums ask a survivor for up to 53% of its extents, each by itself. So B is now the greater of 3 ms for each blob and 0.53 seeks for each extent of each slice, again in the time that editors leave.
The coordinator estimates the extents from 16 leases of each volume. Flash reports no seeks, so its bound is as it was.

## Measured

On an idle machine of 32 cores, with the dev profile, the grid, and both workloads side by side. **One run of each,** with one change switched off at a time, before marks took one sync. No run broke a promise. Their bounds charged one seek.
*Many disks* is 40 under the archive's load at 1/50, of which three are replaced and one of those crashes. *Big slices* is ten with 1.7 GB each, of which one is replaced.
Filling counts until the change has finished, and so until every holder has read all back.

| | many disks: fills at, MB/s | upload p50, calm; changing | p99 | leaver's seeks a second | big slices: fills at | leaver's; newcomer's seeks a second |
| --- | --- | --- | --- | --- | --- | --- |
| b7cba580, in earlier runs | 28 to 30 | 240; 560 | | | 22 | |
| **all three** | 34 | 246; 404 | 640; 922 | 42 | 33 | 24; 52 |
| without runs of copies | 36 | 235; 389 | 638; 756 | 57 | 29 | 40; 61 |
| without the one pass over the log | 32 | 235; 392 | 699; 784 | 39 | 28 | 21; 48 |
| without waiting for writes | 32 | 243; 514 | 532; 1,081 | 40 | 33 | 25; 55 |

In the last row big slices also allocated as before. So runs save a leaver a quarter to two fifths of its seeks, the log's pass is worth 7 to 16% of a change, and waiting for writes takes the median upload from 2.1 times calm to 1.6.
Differences of a tenth may be noise. **The aims were 50 and 90 MB/s, and 1.3 times calm. All are missed.**

The copy is no longer what a change waits for: the disks that stay are 80 to 90% busy reading back, and the leaver's 35 to 50%. In the logs of requests, on a crowded machine, the newcomer wrote 62 to 65 MB/s while it was copying, where it had written 13 to 34.

## What is left

- **An upload can wait behind that step,** which is 75 ms, and not one short request. To cut it up, the writer would have to commit in the middle of an append.
- **Small files are in fragments** of 1 to 2 MB, since each grows by a sixteenth, so a request of 2 MB often seeks twice. From 128 MB on the steps are 8 MB. Larger steps would reserve more space, and were not tried.
- **Sums** are asked for an extent at a time, as before. A survivor gives only some of its extents, so a longer call would save it no seek.
- **No real disk was tried.**

## With turns, and two patches

**One run of each,** with the dev profile, on a crowded machine (a load of 30 to 260 on 32 cores). No run broke a promise. The unpatched program is 91ac8f01 and the patched ones are on 34c4b416,
so they also have the cheaper calls that lie between. Trust the counts more than the latencies. Eight turns were run with `--scale-model`.
*Storm* is 20 hard disks, whose leavers with f shards crash. *Slow flash* is 20 disks of 25 MB/s. Their unpatched runs were side by side.

| | turns | patches | change; bound, s | fills at, MB/s | calm: busy; seeks a second | upload p50, calm; changing | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| big slices | 8 | none | **33.9; 26.0** | 49 | 32%; 32.9 | | |
| big slices | 8 | both | 21.1; 26.6 | 66 | 28%; 26.2 | | |
| many disks | 8 | both | 15.1; 46.2 | 49 | 23%; 20.4 | 121; 180 | 611; 715 |
| storm | 1 | none | 24.2; 47.5 | 32 | 30%; 26.2 | 210; 239 | 591; 698 |
| storm | 1 | fewer seeks | 21.7; 49.0 | 35 | 26%; 22.3 | 106; 209 | 420; 606 |
| slow flash | 1 | none | 56.4; 79.2 | 15 | 41% | 103; 179 | 276; 433 |

**With eight turns a sound leaver was gone round.** A successor tries a rebuild at half of the bound. That is now 0.81 T, when a copy at the bound's own pace has not ended.
In the first row the leaver gave about 80 MB/s for 13 s, and then stood idle. The last 464 MB were rebuilt, for 3.8 GB of reads, and the change was late, which only the workload's grace allowed.
The speeds are compared when a pass ends, which can take 30 s. So a change of days should lose far less by it.

The fix, which is merged, gives copying half of the remaining time again if the share of slivers left is under the share of time left. A rebuild then still has
at least as long for each byte as before. Nothing was rebuilt, and the disks that stay were 38% busy in place of 69%.

The other patch, *fewer seeks*, commits a burst when it has ended, and makes a third as many checkpoints. It saves a calm disk 15% of its seeks. It speeds calm uploads up more than those in a change, so their ratio gets worse.
As measured it also wrote registers in whole blocks, for about a seek a second. That part was dropped: `load` rounds the room up, so by reading, mending a copy could need another block on a full disk.

## The newcomer's writer

It was then the limit. A step was 8.7 MB in 100 ms, with six seeks: the data, the record that names it, and the uploads' commit, each followed by the file system's log.

1. **Uploads share the step's commit.** Those that come during the append join its record, and so do those that came in the 33 ms before it. One with an older copy to check doesn't, nor any in a turn that removes something.
2. **The log is written 2 MB ahead** by such a commit, so that the next ones don't lengthen it. That matters only until the disk has spare segments, a few minutes after a start. A scale model's whole change lies within those.

**One run of each,** on an idle machine of 32 cores, with eight turns. 2e73d6c0 was a release build, alone. The rest had *fewer seeks*, the quick profile, and three runs side by side. No run broke a promise.

| big slices | fills at, MB/s | newcomer's seeks; flushes a second |
| --- | --- | --- |
| 2e73d6c0 | 67 | ; 53 |
| with neither | 64 | 64; 53 |
| the shared commit | 74 | 59; 47 |
| **and the log written ahead** | **78** | 53; 41 |
| and the disk started on an append's first 2 MB, while the rest is copied | 77 | 54; 41 |

| many disks; p50 / p99 in ms | calm: upload | whole read | busy | changing: upload | fills at |
| --- | --- | --- | --- | --- | --- |
| 2e73d6c0 | 157 / 383 | / 475 | 27% | 1.20 / 1.09 times calm | 55.5 |
| all but committing a burst at its end | 168 / 327 | 48 / 358 | 26% | 186 / 549 | 54 |
| with that, and steps of 14 MB, but the log read and not [flushed](turns.md#the-log) | 106 / 353 | 49 / 357 | 25% | 148 / 521 | 55 |

In the first three runs the host withheld a fifth of the processors. Big slices filled at 62, and at 64 with steps of 14 MB. Many disks, with just the code that was kept, filled at 38, with uploads of 160 / 3,460 and 954 / 4,298.
So that code has no clean run of many disks. A p99 in the change is the worst of about 90 uploads.

Committing a burst at its end is kept: the median upload is faster both in the calm and in the change, **though their ratio is 1.4, and the aim was 1.3.** The early start gained nothing, and longer steps would keep uploads waiting for longer.
On a crowded machine the slow flash had a ratio of 1.57 with 2e73d6c0, where the aim is 1.5.

**90 MB/s is missed.** In a log of requests on a crowded machine, the newcomer wrote 77 to 106 MB/s in the middle 13 s of 19, and 90 on average. The first three seconds have new files and speed tests. The last four have each slice's short remainder, and the finish.
A step still has three seeks, and by then the leaver is 65 to 89% busy too, since its small files lie in fragments of 2 to 4 MB.

## What a change still costs

**One run of each** whole workload, on a2989d83 with the dev profile and the grid, on a crowded machine (a load of 30 to 330 on 32 cores). None had a violation or a failed request.
The calm latencies are inflated by the crowd, so the ratios flatter. Slow flash had one turn, and the others eight.

| | change; bound, s | fills at, MB/s | upload p50, calm; changing, ms | p99 |
| --- | --- | --- | --- | --- |
| storm | 17.9; 41 | 43 | 282; 320 | 1,499; 1,009 |
| slow flash | 54.6; 81 | 15 | 114; 139 | 352; 323 |
| many disks | 15.7; 63 | 49 | 807; 200 | 3,457; 809 |
| big slices | 26.7; 58 | 52 | | |

We logged every request of the disks in the last two.

- **Small uploads are slowest during the [flush of the log](turns.md#the-log),** in a change's first three seconds. Every disk that stays is then 80 to 90% busy at once, so the quorum hides none.
  An upload waits behind one step of 8 MB, and its mark behind the next, which begins as soon as the upload is committed. Those under 10 MB took 180 to 370 ms then, and about 110 in the first second of reading back.
  That is a fifth of this change, and would be nothing in one of days.
- **A newcomer's step often spans two files.** A run is 7.4 records and a step is four, so a run's second step takes the first 2 MB of the next run. That costs a seek at once, and another when the rest of that file's allocation is filled.
- **Repair's turns use up the uploads' average** of one turn in 100 ms. So the newcomer stands idle for up to 100 ms between commits.
- A leaver's reads come in pieces of 0.2 to 10 MB, as its files were allocated.

[A patch](patches/writer-steps.patch), for a2989d83, has a switch for each of four remedies. It has no tests.

- **a:** a step that is half full begins no other file.
- **b:** only turns with uploads count against their average.
- **c:** no step of a flush comes straight after a commit of uploads, unless the last was put off too.
- **d:** a flush's steps are 4 MB, and two files.

They ran once each, in this order, with the quick profile and the two workloads side by side, shortened. Nothing else ran on the machine, **but its host withheld 22 to 32% of the processors' time,** and that decided the figures.

| stolen | many disks: with | upload p50 / p99, calm | changing | fills at | big slices: with | change; bound, s | fills at |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32% | none | 410 / 2,984 | 338 / 1,795 | 39 | none | 20.9; 33 | 64 |
| 31% | a, b | 184 / 911 | 559 / 1,960 | 40 | a | 21.2; 37 | 61 |
| 28% | a, b, c | 146 / 519 | 516 / 1,589 | 39 | a, b | **30.2; 26** | 45 |
| 22% | all | 109 / 433 | 175 / 491 | 47 | all | 18.2; 27 | 72 |

None had a violation, though the change in bold was late, which the workload's grace allows. That was not traced.

By count, **a** takes the newcomer from 123 seeks for each 100 MB to 107, in one pair of runs on a crowded machine (a load of 140 to 190). Those uploaded at twice the workload's rate before the change, and **both broke its limits:**
no read succeeded for about 7 s, where 5 are allowed, and with **a** 15 uploads timed out too. `fsck` found every blob whole. That was not traced either.

So no gain in time was shown, and **none of the four is merged.** The figures [on a quiet machine](change-figures.md#hard-disks) stand: 1.75 times calm, and 80 MB/s. Time **a** and **c** there first.
Neither would shorten the bound, which goes by the speed test.
