# Huge pages

**Shardtide uses none.** The gateway refuses them as the nodes do, and the store writes at most 1 MiB at a time, so that the page cache takes none either.

## The problem

On one test machine 1a81059 uploaded flat out at half the baseline's rate, for twice its CPU, and its calm p99 was 339 ms against Ceph's 225.
On another, 10ea54e had been level with the baseline. The store wrote the same bytes in the same way in both. A profile of `ingest` had 45% of all 32 processors
in the kernel, clearing new pages for the store's writes. For the baseline that was 16%.

## How we found it

We wrote the store's pattern in twenty lines: 20 processes append to a file each and sync, 5 GB in all. It ran at full speed, so the page cache wasn't slow as such.
Then we changed one thing at a time.

| each write | MB/s | system seconds for each GB |
| --- | --- | --- |
| 1.4 MB | 2,453; 2,437 | 0.54; 0.56 |
| 1.4 MB in a hundred parts | 2,306 | 0.52 |
| 1.4 MB, with the store's `fadvise` and `prctl` | 2,297 | 0.54 |
| **8.4 MB** | **396** | **46** |
| 8.4 MB in 600 parts | 387 | 46 |

On a new kernel (7.3 here), ext4 caches a write in pieces as large as the write, up to 2 MiB. A virtual machine reports free blocks of 2 MiB and more to its host, which takes
them back, and touching one again is a series of faults in the host. Smaller free blocks are never reported, and this machine, up for twelve hours, had about 70 GB in those.
So small writes got memory that was there, and large ones memory that wasn't.

One stripe is 1.4 MB for each of 20 nodes. A commit of two or more crosses the line, and we take it that 1a81059, which keeps more stripes in flight than the baseline, made more of those.
The gateway had asked for huge pages [on purpose](allocator.md), and paid the same price for its heap.

## What we tried

c91b5e0 is "as it was". The others differ from it only as named. All ran in turn on that machine, idle.

| | `ingest`, MB/s | CPU seconds for each GB | `peak@tmpfs`, MB/s up | down | `handoff-20`, calm uploads, p50/p99 ms |
| --- | --- | --- | --- | --- | --- |
| the baseline | 610; 576; 558; 431; 527 | 20; 19; 21; 43; 29 | | | |
| as it was | 434; 466; 344; 364 | 36; 34; 48; 48 | | | |
| writes of 1 MiB | 588; 667 | 20; 18 | 1,852 | 7,899 | 25/92 |
| writes of 256 KiB | 616 | 19 | | | |
| writes of 256 KiB, and none in the gateway | 759 | 11.5 | | | |
| **writes of 1 MiB, and none in the gateway** | **928; 930** | **11.6; 11.7** | **2,977** | 7,814 | 25/92 |

930 MB/s of uploads is 2.2 GB/s of writes, which is all that the disk takes.

That could be a cure for one machine's ailment, so we ran `ingest` on three new 8-core VMs too, twice round on each, beginning with another design on each.

| MB/s (CPU seconds for each GB) | the VM's first run, on untouched memory | later runs |
| --- | --- | --- |
| as it was | 410 (18.5) | 641, 614, 595, 590, 591 (11.6 to 12.6) |
| writes of 1 MiB | 387 (20.0) | 538, 552, 569, 600, 730 (11.7 to 12.9) |
| **and none in the gateway** | 397 (18.0) | 697, 633, 605, 711, 604 (11.2 to 12.7) |

There it gains nothing that the noise lets us see, and loses nothing. We haven't measured it on a machine without a hypervisor.

## Wrong guesses

- *The page cache is slow on this machine,* which we had published. Only its huge pages were. Touching 32 GB before each run couldn't help, since the host took it back.
- *It is the order of the runs.* That moves the figures, as the baseline's show, but the gap stayed in either order.
- *The allocator's purging keeps the host busy.* With purging off: 390 MB/s and 42 s.
- *Fewer page faults mean less time.* Huge pages took the gateway from 167,000 faults to 10,000, and we kept them although the same table showed no gain in seconds.
