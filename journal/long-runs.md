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

The speed test gives the time of a seek, and the speed of a run: a piece of 2 MB and one seek, or 116 MB/s on the emulated disk. It charged three. T goes by that, times what editors leave.

On the grid, sums ask a survivor for up to 53% of its extents, each by itself. So B is now the greater of 3 ms for each blob and 0.53 seeks for each extent of each slice, again in the time that editors leave.
The coordinator estimates the extents from 16 leases of each volume. Flash reports no seeks, so its bound is as it was.
