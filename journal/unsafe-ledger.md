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

## The checks in release 0.2

No upload, part or copy is confirmed while the primary has one of these. It gets 503 with the reason, `/readyz` fails, `status` warns, and `local up` fails, though it leaves the cluster running.
Reads, deletes, operators' commands and `ledger rebuild` go on. Every transaction checks, so a reload of PostgreSQL takes effect at once.

| setting | what would lose commits |
| --- | --- |
| `fsync = off` | a power cut |
| an empty `synchronous_standby_names`, with several servers in the URL | a failover |

Coordinators can't see a failover behind one address, or whether your file system makes `full_page_writes = off` safe. They set `synchronous_commit = on` for their own sessions.
For tests, `SHARDTIDE_UNSAFE_LEDGER=1` in a coordinator's environment lets it confirm uploads all the same, and `status` says when it does.

The unit passes `--require-mount`, so a node whose disk has failed to mount exits, and is tried again every 5 s. Pass it too if you start
nodes in another way: without it an empty data directory is taken for a replaced disk, and is filled.

The gateway's unit passes `--require-tls`, so without a certificate it exits, unless it listens only on loopback addresses. On a network that nobody else can
listen to, `allow-plain-http = true` in `gateway.toml` overrules that.

**A node needs a disk mounted on its directory,** unless `node.toml` has `require-mount = false`. What is saved into a bare mount point is gone once the disk is mounted, so `up` waits for every disk that it has
once found. It notes them in `DATA/mounts`, and the one that `DATA` is on in `mounts-HOST`, both in `CONFIG` and in `/var/lib/shardtide-fleet`
(`~/.local/state/shardtide-fleet` if it isn't root; `XDG_STATE_HOME` moves it). Take a disk's line out if you give it up for good.

A host that is `127.x.y.z` needs neither a mount nor a certificate.
