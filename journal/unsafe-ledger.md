# A ledger that may lose commits, bare mount points and plain HTTP

**Problem.** The guarantees need a PostgreSQL that syncs, and that waits for a standby if it can fail over. Only the manual said so. With `fsync = off` and an asynchronous standby,
uploads were confirmed and nothing warned. The nodes' marks catch a lost commit, but then the fleet stops for a rebuild.

| option | outcome |
| --- | --- |
| warn in `status` | the upload is still confirmed |
| refuse to start, or to connect | misses a reload, and stops reads, revocations and the rebuild |
| read the settings in the statement that takes the lock | chosen: no extra round trip, and the answer is that of the server which commits |

`CommitBlob` and `AddPart` are refused, and the refusal isn't stored with the idempotency key, so the same call works once the setting is mended. A bare hold is made and its answer
withheld, since it may be all that keeps a blob. A renewal carries the reason to the gateway, which then fails `/readyz` and refuses before it takes a body.
The retry of a finished upload is answered from its hold, so it asks too. So does `local up`, which fails but leaves the cluster running for reads.

**Not checked.** `full_page_writes = off` is sound on ZFS, and the server doesn't say what it is on. Refusing it would leave a sound ledger only the switch that turns off every check. One address in front of several servers looks like one server, whose asynchronous standby
may be only for backups. A reload between a transaction's lock and its commit is seen by the next transaction.

**Mounts and TLS.** `scripts/fleet` waited only for disks that it had seen, so a first start filled the root disk. It now sets `require-mount` unless `node.toml` has that key. It and the gateway's unit
pass `--require-tls`. A flag beats the file, so the way out is a key of its own, `allow-plain-http`. A gateway that is started by hand is as it was.
