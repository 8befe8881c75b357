# PostgreSQL's settings by the machine's size

The packaged PostgreSQL had its stock `shared_buffers` of 128 MB and `max_wal_size` of 1 GB, on a server of 128 GB. An independent test aged a ledger by an hour of the brief's load. Checkpoints then came so often that most inserts into the index of `idempotency_keys` logged a whole page: 11.5 to 22.4 MB/s of WAL, where a new ledger wrote 2.4. With 1 GB kept, a standby that rebooted was copied whole. With `max_wal_size = 32GB` and `checkpoint_timeout = 30min` that test measured 4.7 MB/s. We have not measured it again.

| option | |
| --- | --- |
| fixed values, sent to etcd | 96 GB of WAL would fill a small disk, and stop the ledger |
| values by the machine, sent to etcd | the last machine to start would decide for all, and a roll back would keep them |
| `ALTER SYSTEM` | a copy of a standby carries them to another machine, and they would overwrite an operator's |
| **values by the machine, in its own `patroni.yml`** | chosen. An existing fleet gets them as each machine restarts. Patroni takes `wal_keep_size` only from etcd, so our subclass lays them over its result |

The cache is bounded by the disk as well as by the memory. Its descriptors are touched at the start, and the tests run dozens of servers on one large machine.

## What it costs

By arithmetic, at 4.7 MB/s:

- 64 GB lets a standby be away for nearly four hours.
- A server that has crashed replays up to 8 GB, where it was 1. That delays the ledger only if all three lose power together.
- PostgreSQL 15's `pg_rewind` copies all the WAL that is kept, so a deposed primary takes minutes to return. Commits wait for that only if the third server is off.
