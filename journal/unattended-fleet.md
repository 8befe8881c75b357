# A fleet that runs unattended

**The problem.** In a fleet that `scripts/fleet` had started, the primary's death stopped uploads until somebody promoted a standby: 113 s in one trial.
Nothing restarted a process, took a backup, told nodes of a new coordinator, or told Prometheus of a new node.

## The ledger

| option | verdict |
| --- | --- |
| promote automatically along the old chain | not built: that is consensus written in shell |
| an embedded Raft | not built: the marks and the rebuild would all stay, since consensus assumes that disks never go back |
| Patroni, with etcd's static bootstrap | not built: a wiped member would return under its old identity, and two wiped ones would found a second, empty ledger |
| **Patroni, where one server founds etcd and the others join** | chosen: the first start, a replacement, a restore and the move from the chain are one path |

Nothing is founded until every server has said what is on its disk. Until etcd names a primary, only the server with a primary's data starts Patroni.

`scripts/failover-trial` ran twice, on 32 cores at a load average of 200 to 600, with 400 uploads and 800 reads a minute, of 100 KB to 1 MB. No upload failed after its retries.

| lost | longest stall, first run | second run |
| --- | --- | --- |
| the primary | 31.9 s | 27.9 s |
| the synchronous standby | 5.9 s | 5.4 s |
| the other standby | 0.2 s | 0.7 s |
| a gateway | 18.9 s | 21.0 s |
| each of 11 storage machines | 0.2 s | 2.2 s |

Between the runs `wal_retrieve_retry_interval` went from 5 s to 500 ms. In the first, the new primary had waited 4.8 s for its standby. The floor is the `ttl` of 20 s.

**A lost gateway misses the aim of 15 s.** The stall is of requests that were sent on connections which were open to it. The load's client waits 30 s for an answer,
and here the machine came back first. No server can shorten that: it takes a balancer, or a client that probes, as `shardtide put` does.
`bench` has since been given TCP's keepalive and a user timeout of 10 s. With a gateway's packets dropped, its longest stall went from 30.3 s to 10.8 s, in one run each.
`put` took 10.2 and 10.4 s. It keeps its longer user timeout, which would also end an upload that a busy gateway is slow to read.

An emptied standby, the manual's steps for two lost servers, and a replaced server that boots again were tested later, and needed no fix. With its disk, such a server's etcd ends, and its log doesn't say that it has been removed.

### What went wrong

- **A backup confirmed commits.** With no standby, strict mode waits for `*`, and the primary's own `pg_basebackup` became its synchronous standby. Without a slot it reports no flush, so it can't.
- **`verify-full` blinded Patroni.** It calls its own server `localhost`, so it couldn't read its timeline, which it needs to decide on a rewind. Its connections use `verify-ca`.
- **Patroni deletes the data directory to copy it anew,** so that had to move into a folder that it owns.
- **Patroni's PostgreSQL is nobody's child.** A test's power cut missed it, and wiped the disk under a running primary.
- **Names failed where addresses worked.** With pyOpenSSL installed, Patroni needs `python3-idna` to check a name in a certificate, and without it claims to have no etcd configured.
- The last server to stop has no quorum, and its Patroni takes up to 40 s to give up.

## Learning the coordinators, versions and metrics addresses

| option | verdict |
| --- | --- |
| in each node's profile, and the list in heartbeats | not built: it adds to every view and every heartbeat, for facts that no decision needs |
| a long poll | not built: a held call costs a beat each second |
| **each process registers with every coordinator, which keeps that in memory** | chosen: about 50 calls a second at any size, and nothing stored. The caller also sees which coordinators answer it, and under what names |

The cost: with 2,000 nodes a new coordinator is known after 40 s, and a node that was dead when a coordinator started has no version there.

**At first the list crossed from one copy of the ledger to the other,** since a copy names the original's coordinators. A gateway that was pointed at the copy
turned to them once its own had stopped. So a process now takes a new address only if that coordinator has written to the ledger since the one that answers began.
It keeps one that it already has for as long as that is listed, or a coordinator's restart would make the fleet forget those that are down.

[Rolling upgrades](rolling-upgrades.md) came later.

## The package

One unit runs `fleet up`, which supervises the machine's processes. A unit for each disk would need generated drop-ins for its ports, and a second supervisor where there is no systemd.

It was later [tried under real systemd](first-use.md), from the manual.

## A machine in release 0.2

| command | builds, in `target/packages` |
| --- | --- |
| `scripts/package deb` | `shardtide`, with the units, completions and manual pages, and in `/usr/share/shardtide` the examples, alerts and dashboard. `shardtide-ledger` adds what a `ledger` machine needs. Install them with `apt install ./FILE.deb` |
| `scripts/package image` | a container image with only the program, for `docker load` or `podman load`. It takes `buildah`, and can't be a `ledger` |

Upgrading the package restarts nothing: run `systemctl restart shardtide`, [a machine at a time](../docs/upgrading.md). Removing it leaves the data and the secrets.

### What a machine runs

`shardtide.service` runs `shardtide fleet up CONFIG DATA [HOST]` on `/etc/shardtide/fleet` and `/srv/shardtide`, and takes `HOST` and `--only` from `/etc/default/shardtide`. A new disk needs `chown shardtide:`.

`up` finds its line by the machine's name or one of its addresses, runs its roles, and restarts any that ends.
It stays in the foreground and logs to standard error. `scripts/fleet` is another name for `shardtide fleet`.

Any other flag goes in `node.toml`, `coordinator.toml` or `gateway.toml`, beside `hosts`. One that `up` sets itself, such as `listen` or `domain`, is refused there.

`ledger` machines need `shardtide-ledger`, which is Debian's `postgresql`, `patroni`, `python3-etcd`, `python3-idna` and `etcd-server`. All must be up for the first start. After that, any two of three will do.
To use [a PostgreSQL of your own](../docs/ledger.md), list no `ledger`, and put `ledger = "postgres://…"` in `coordinator.toml`.

The primary commits nothing until a standby has it, and Patroni promotes only that standby. All their traffic has TLS, with certificates that each machine derives from
`ledger-password`, which only they and the coordinators have. On any of them:

| machine lost | uploads stall for |
| --- | --- |
| the primary | 28 s, and get 503 meanwhile |
| the synchronous standby | 5 s |
| the other standby, or a storage machine | about 2 s at most |
| a gateway | no time on the others. A request on a connection that was open to it waits for the client's timeout, so use a [load balancer](../docs/deploying.md#load-balancers) |

That is one run of `scripts/failover-trial`, with namespaces for machines, on a busy machine of 32 cores. No upload failed after its retries.

Each server copies its ledger with `pg_basebackup`, which checks every page, and checks the copy and its WAL with `pg_verifybackup`. It begins only with twice the ledger's size free.
`ShardtideBackupOld` fires when it has missed two. These go in `ledger.toml`, beside `hosts`:

Start it on the same ledger. Nodes and gateways learn its `--advertise` address from the others, within seconds, or a minute with 2,000 nodes.
They remember it across a restart for as long as their `--coordinators` stays the same: a node in its data directory, and a gateway in `--coordinators-file`.
They learn none that a backup or a copy of the ledger merely names.

[deploy/prometheus.yml](../deploy/prometheus.yml) loads the [alerts](../docs/operating.md#alerts), and finds every process through `GET /v1/targets`, with a `read` token. Each target has the labels `service` and `process`.
Retired nodes and stopped processes are left out. Import [deploy/dashboard.json](../deploy/dashboard.json) into Grafana.
`shardtide --version` shows a program's release and commit, `shardtide nodes` each node's, and `status --json` every process's.
