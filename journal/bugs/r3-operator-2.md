# r3-operator-2: a primary whose disk was full kept its role, and `status` said nothing

Outage. **Found by** an independent test.

**How it showed.** Another program filled the primary's disk. Every upload got 503, while both standbys had room.

**Cause.** The standbys' probe wrote only WAL, which had room in files that existed.

**Fix.** The probe also grows a file, and each server tries its own disk: see [the design](../two-sound-machines.md). Uploads stalled for 9 s. `status` and `ShardtideFailoverAtRisk` name a ledger disk that hangs, or has under 1 GiB and a tenth free.

**Tests.** `test_a_primary_whose_disk_fails_is_lost_only_to_a_standby_whose_own_works` in [`ledger_repairs.py`](../../crates/shardtide/tests/cluster/ledger_repairs.py), and `a_disk_that_stays_full_is_named`.

**Cost.** Each server writes and reads 128 KiB a second, and the primary eight small temporary files. `/readyz` still doesn't fail if all three disks are full.
