# The page cache against direct I/O

**The log is written through the page cache.** Scrubs, long reads for repair, and the check of a torn tail, read around it.
On flash the newest 256 MiB of the log stay there for editors. All else that a node writes is dropped once it is synced.

## Why it was in doubt

On the test machine `dd` wrote 330 MB/s through the cache with `fdatasync`, and 2 GB/s with `O_DIRECT`. Half of what a node
writes is secondary slivers, which no editor reads. Against that, editors mostly read what was just uploaded. So we expected a
hybrid to win: primaries through the cache, secondaries around it. It lost at every size.

## What was measured

Commit 3172b2c has all the contenders, chosen with `STORE_WRITES=buffered|hybrid|direct` and `STORE_READS=direct`:

    cargo bench -p store --bench uploads -- STORES

All stores are in one process, on one ext4 disk (no journal, `discard`) of a 32-core virtual machine. Three stripes of 11.5 MB
arrive every 160 ms, about the archive's 400 uploads a minute, 160 in all. Latency runs from when a stripe was due until 900
shards had synced it. Then 8 threads read every primary once. CPU is for both phases; peak is 16 stripes at a time.
Other work shared the machine. There were two runs at 20 stores and one at each other size, so p99 is nearly the worst sample.

| stores | writes, reads | p50 ms | p99 ms | first read GB/s | CPU s | peak GB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | **buffered** | **29, 46** | **39, 61** | 36, 32 | 15.0, 11.3 | **2.8, 1.9** |
| | hybrid | 50, 56 | 60, 77 | 31, 37 | 5.6, 5.2 | 1.9, 1.5 |
| | direct, cached | 59, 64 | 90, 77 | 2.4, 3.5 | 7.1, 5.6 | 1.4, 1.6 |
| | direct, direct | 58, 59 | 73, 67 | 1.9, 2.7 | 4.7, 3.0 | 1.4, 1.4 |
| 400 | **buffered** | 87 | **126** | 19 | 35 | **1.5** |
| | hybrid | 124 | 226 | 19 | 47 | 0.8 |
| | direct, cached | 84 | 396 | 1.1 | 23 | 1.0 |
| | direct, direct | 95 | 283 | 1.1 | 27 | 1.1 |
| 2,000 | **buffered** | **459** | **666** | 12 | 74 | **0.71** |
| | hybrid | 2,187 | 2,786 | 11 | 107 | 0.33 |
| | direct, cached | 865 | 1,788 | 0.6 | 61 | 0.55 |
| | direct, direct | 676 | 1,708 | 0.7 | 62 | 0.48 |

Buffered has the best p99 and peak at every size, and reads new data back about ten times faster than direct, or more.
The hybrid makes two trips to the disk for each commit before its sync, which is probably why it suffers most where operations
are the limit.

Two later runs of the buffered store, with the load average above 100, gave p50 46 and 39 ms and p99 227 and 166 ms at 20 stores.
On tmpfs, also busy, it gave 9 and 29 ms at 20 stores, and 22 and 62 ms at 2,000.

## What it costs, and what wasn't tried

- CPU: two to four times that of direct I/O at 20 stores. Buffered ran first in each round, so some of that may be the virtual
  machine touching memory for the first time, which would explain `dd` too. We didn't isolate it.
- Secondaries take up cache that primaries could use.
- Direct writes here were synchronous, 1 MiB at most, and extended the file. A prototype did better with zeroed segments made in
  advance, but 2,000 nodes with 10 MB each can't afford those. With a disk to each node it is worth measuring again.

## Bounding it

0.1 left all that it wrote in the cache. What we had taken for [a disk that slows after 14 to 22 GB](shared-disk.md) looks like a virtual machine that is slow
to hand out fresh memory: in one such spell `dd` wrote 90 MB/s through the cache, all of it system time, and 1,400 MB/s around it, and tmpfs slowed too. So the cache now has a budget.

We measured direct writes again with `fio`, in commits of 232 KB on an emulated hard disk. Recycling a segment is what counts, and direct I/O adds nothing to it
but a saving of 1% of a core, so the log still goes through the cache.

| commits a second | through the cache | direct |
| --- | --- | --- |
| a new segment | 53 | 54 |
| a recycled one | 103 | 103 |
