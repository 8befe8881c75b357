# The ledger's benchmarks

## The archive

    cargo bench -p shardtide --bench archive

That takes about fifteen minutes, more than four cores, and 10 GB of disk under `$TMPDIR`. Add `-- rows`, `-- starts`, `-- load` or `-- control` for one part.

It keeps the books of 45 million blobs of 50 MB to 4 GB on 4,000 nodes. A third each are cut as `put`, the AWS CLI and rclone cut them, the last two through
eight gateways. 6% are duplicates or aborted, and 10% are deleted at random. PostgreSQL 15 has four cores, a disk with syncs, and a synchronous standby.

- **The live sets are whole, but few blobs have rows.** Those fit in memory, so nothing here waits for the random reads of a real ledger.
- The coordinators and two nodes are the real program. Those nodes' disks are empty. The other nodes and the gateways are stand-ins that make the same calls.
- Every call is made when it is due, and a lookup's time includes up to 2 ms of the timer's.

One run on an idle machine of 32 cores, built without LTO, with `--seconds 16` for the loads. Times are p50 / p99 in ms.

### Rows

900 MB from `put` takes **2,910 bytes** with its indexes. The bar is 4,000. The usual blob has 108 stripes in 5.9 extents. At the archive's load, on one coordinator:

| blobs with rows | bytes each | look one up | certify a stripe | commit a blob |
| --- | --- | --- | --- | --- |
| 5,886 | 7,156 | 3.9 / 15 | 11 / 62 | 12 / 37 |
| 17,595 | 6,864 | 3.8 / 18 | 13 / 72 | 18 / 38 |
| 52,938 | 6,909 | 3.6 / 14 | 13 / 57 | 14 / 48 |

### Starts

| blobs | deleted | live sets | a coordinator serves in | a node knows what it lacks in |
| --- | --- | --- | --- | --- |
| *the bar* | | | *10 s, 2 GB* | *30 s, 500 MB* |
| 45 million | 10% | 347 MB | 1.6 s, 506 MB | 5.1 s, 329 MB |
| 45 million | 50% | 264 MB | 1.5 s, 437 MB | 3.7 s, 312 MB |
| 250 million | 10% | 1,918 MB | 12.1 s, 1,994 MB | 29.6 s, 786 MB |

An archive that deletes as much as it takes in has had 630 million blobs by its third year, and 93% of them are gone. That case ran only on a very busy machine.
Its live sets were 1,142 MB. A coordinator took 16 s and 1,340 MB, and a node 48 s and **654 MB**, so both grow with the archive's age as well as its size.

### Load

Three coordinators. The archive's 400 uploads a minute are 719 stripes a second, each of them a part.

| | look a blob up | certify a stripe | commit a blob | cores: coordinators, primary | bar |
| --- | --- | --- | --- | --- | --- |
| calm | 3.8 / 17 | 22 / 105 | 23 / 93 | 2.5, 0.6 | |
| 2,860 stripes a second offered, with deletions and backups | 5.9 / 34 | 395 / 1,069 | 415 / 1,024 | 5.3, 1.1 | **missed:** 2,650 were certified a second but only 2,249 dropped, of 2,600 each |
| 160 new nodes and a switch | 5.4 / 21 | 55 / 312 | 55 / 199 | 7.0, 1.0 | twice the calm p99: met for lookups, **missed** for certificates |
| all 4,000 nodes restart | 6.7 / 19 | 136 / 757 | 98 / 467 | 14.2, 0.5 | the same |

No call failed, and no node went 1.3 s without a heartbeat. The 160 had their live sets in 6.7 s, and the real one knew what it lacked in 7.3 s and 380 MB.
Meanwhile 475,000 stripes a second were described to them, where a change of 3.7 days needs 612,000; some that they asked about had just been deleted.
After the restart live sets went out at 2.6 GB/s, at which the last node would have had its own after about two and a half minutes.
[The journal](ledger-rows.md#the-lock) says what holds the lock.

### The control plane

`-- control --seconds 10` has 10,000 nodes, three coordinators and a dead-after of 10 s. One node in five has its own secret and port. Idle, the gateways only renew their sessions and look blobs up.
Then they certify 100 stripes a second through a change that replaces 800 nodes. This is one run of the dev profile, with the disk in memory, on 32 cores that other work kept at a load of about 90.

| | bar | measured |
| --- | --- | --- |
| idle: the lock is held | under 5% | **6.6%** |
| idle: a coordinator's cores | under 0.5 | **0.51** |
| a plan | under 5 s | 2.7 s |
| the slowest certificate while 800 nodes join | 250 ms | 148 ms |
| at the switch | 250 ms | **271 ms** |
| until the finish | 250 ms | 173 ms |

## Distance and failover

These were last timed for release 0.1. [The journal](benchmarks-0.1.md#the-ledger) has the commands and the figures.
