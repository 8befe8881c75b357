# Following the documents as a new operator

The question was whether the documents alone are enough. So they were followed from a fresh clone of 6414796, without reading
the source, on one 32-core machine that was busy with other work.

## What was done

| | what happened |
| --- | --- |
| the demo | 2 min 58 s, of which 2 min 44 s was the build |
| the README's command line, HTTP, S3 and deleting | worked |
| the weekly change, maintenance, a dead node, a dead rack | worked; with `--auto-epoch`, a change began 32 s after the rack was killed |
| a margin of −44 | uploads stopped, and worked a second after `epoch advance --supersede` |
| a full disk (a tmpfs) | `status` warned; within 20 s of freeing space the node had healed |
| other n and f, and impossible ones | created, or refused with the rule |
| a fleet by hand, with HTTPS and Patroni | tokens and the three steps of a new secret worked; an upload took 11 s across a failover |
| backup, restore and rebuild, with SQLite and PostgreSQL | blobs newer than the backup came back, and so did all with no backup |
| `scripts/fleet` on 15 loopback addresses | `up`, `env`, `promote` and a short `fleet-trial load` worked |
| `bench` for 10 s, `drill check`, and one drill | every promise kept; the drill took 60 s |
| the console, in Chromium | agreed with `status` |

The systemd units and the steps that write to `/etc` were not run, nor was `fleet-trial change`. No load ran during the restarts.

## What got in the way

| | the fix |
| --- | --- |
| `put`, `get` and `local up` seemed to hang: they retried in silence, although the cluster had said why | a command that has been failing for 3 s says why, once |
| `token create --secret-file`, and so `fleet env`, failed while the coordinators were starting | it waits 20 s for them |
| that left `SHARDTIDE_TOKEN` empty, and every command then spoke of an HTTP header | an empty token is a missing one |
| a node that was killed 12 s ago was "silent for 1s" | `nodes` says "dead for", which is what it counts |
| the README stopped its cluster before the examples that use it | it stops it afterwards |
| maintenance was to end "once it says active", which it says with 50 slices unready | wait on `nodes --unready` |
| `pg_dump` named no server; restoring had no command; the `token create` after a rebuild lacked its name, role and coordinators | whole commands, as they were run |
| `sqlite3` in the wrong folder made an empty ledger and backed that up, without a word | `-readonly`, and where the file is |
| a rebuild needs the nodes' addresses, which are in the lost ledger | keep them with the backup |
| a certificate from `openssl req -x509` was refused, as `CaUsedAsEndEntity` | a command that makes one that works |
| "volume", "slice", the flags for n and f, and what ends `dead` were not explained | they are |
| a drill can't find a program that is under `/dev/shm`, which it hides | documented only |
| an upload before the first committee was refused with "the ledger has leased this gateway no stripe numbers" | it gives the ledger's own reason, which says to advance the epoch |
| a full disk brought the warning "Bring the dead back", when nobody was dead | it speaks of mending nodes that have failed |
| for a few seconds after a change, a node's `STORED` is what it was before | only `nodes --help` says so: the figure comes with heartbeats |

## Again, with verified TLS to the ledger

[deploying.md](../docs/deploying.md) was later followed on one machine, with a network namespace for each host and a private `/etc`: the files of `deploy/`,
one PostgreSQL 15 reached by name with `verify-full`, two coordinators, two gateways with HTTPS, and ten nodes on tmpfs. There was no systemd, so each
unit's `ExecStart` was run by hand as the user `shardtide`, without the unit's sandbox. The nodes had been up for 135 s at the first `epoch advance`, which
finished at once. An upload of 105 MB worked, and read back the same after a change that replaced two nodes. An unknown authority and a wrong name were
refused, each with its reason. The documents left out that the user must own the database, how to give PostgreSQL TLS, the installing of `ledger-ca.pem`, and that the
password is percent-encoded. Their `pg_basebackup` was refused, since the coordinators' user may not replicate. All are mended. There was no standby, so no failover was tried.
