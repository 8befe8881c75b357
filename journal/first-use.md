# Trying the manual and the package

**The problem.** Nobody had gone from the package to a running fleet by the manual. A model that had not seen the project did so, once. It had read the scripts and some of `fleet up`'s source by then, to build its machines.

## Reading

It first read only the README, the architecture and the guarantees, explained them back, and listed 37 places where it had guessed. The worst were whether a shard is a part of a file or of the cluster,
whether a certificate must be kept, and what an editor is. Most have been rewritten.

All 119 claims of the long guarantees (a2989d83) are in `tests/promises.toml`. But the short page said too much in promises 11, 13, 18, 20 and 21, and of reading back in turns. Each now has its limit.

## From the package to an upload

There were 15 machines: three `ledger coordinator`, two gateways, and ten with two nodes on tmpfs. Each was a set of namespaces that booted systemd 252 on its own overlay of a minimal Debian 12.
The package had a2989d83's program. The machines had no way out, so the ledger's dependencies were fetched beforehand, without the recommended ones.

| where | commands | aim |
| --- | --- | --- |
| the operator's machine | 5: write `hosts`, `fleet pack`, `fleet env`, `epoch advance`, `put`. **6** with the check of `shardtide nodes` | 5 |
| each machine | 1: `shardtide-setup`. **3** with installing the package and copying the folder, and then the mounts | 1 |

The upload succeeded 3 s after the last setup. **But the check can't be skipped:** the trial didn't wait, so the first committee had 15 of the 20 nodes, and `status` warned that it could not survive the loss of a machine. A second advance mended that.

## Rolling the packaged fleet

The other package had the made-up next release of `scripts/rolling-trial`, from 316d4fab: version 12, a new table, and a new field in 206 structs. The fleet went forwards, back and forwards, in about 90 s each, and then `upgrade --finish` raised it. No change was running.

| load | operations | failed | retries |
| --- | --- | --- | --- |
| `curl`, which put 200 KiB and read it back, and left a gateway out during its restart | 1,352 | 0 | it makes none |
| `bench`, with 400 uploads and 800 reads a minute, and no balancer | 5,330 | 0 | **439 after a 503, in 134 operations,** and 26 after a refused connection |

The judge found no broken promise. Two things are open, and have no test:

- **Reads get 503 in a switchover.** Every 503 came in one of the nine switchovers, each within about 2 s. Uploads wait for the ledger, 5.0 s at most here, but lookups don't. Restarting the primary last would take one switchover for each roll, not three.
- **`upgrade` listed restarted gateways as not running,** with their former version, at least 3 s after `/readyz` had answered 200. `--finish` was refused while they ran the old program, and accepted in that state.
  By reading, that is only the table's delay: coordinators write what they have heard every two heartbeats. An older gateway, which a finish would shut out, [is written at once](rolling-upgrades.md#an-independent-test).

The guarantees already gave the first as a limit of any time without the ledger. [upgrading.md](../docs/upgrading.md) now mentions both.

## The other commands

These worked: the README's examples, the demo, one drill, moving in and out, the mirror, undelete, versioning, events, tokens, a fleet by hand on Debian's PostgreSQL, both kinds of backup,
and rebuilds from SQLite's backup, a dump and a ledger machine's backup, the last with all 2,351 blobs. So did changing the ledger's password, losing two of its servers, and changing the join secret, all without load.

| the manual was wrong | now |
| --- | --- |
| Debian's PostgreSQL ignores `server.crt`, so verification failed | it sets `ssl_cert_file` and `ssl_key_file` |
| one ledger URL had no password | it has |
| `least-grace` named a secret's path that a packaged fleet lacks | it names `fleet/secret` |
| it didn't say how to connect for `ALTER ROLE` | it does |
| after `--finish`, the operator's old program was refused when it used the join secret | it says to upgrade that too |
| `shardtide-ledger` makes Debian start an unused PostgreSQL and etcd, on loopback | it says to disable them |

Not run: LUKS, HAProxy's lines, Prometheus, the units for each role, unpacking a physical backup by hand, two clusters, upgrades from older releases, `fleet-trial`, the simulator and the benchmarks. The container image was only built.
