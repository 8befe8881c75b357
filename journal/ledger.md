# The ledger

It must put certificates, the closing of leases and epoch switches in one order (rules 1 and 2), never answer from an ex-primary
(rule 5), and certify 260 stripes a second at the target; the bar is 2,000.

## One lock, and group commit

Every transaction begins by updating the one row of `head`. So they run one at a time across all coordinators, the same on SQLite
and PostgreSQL, and a decision is plain sequential code. A coordinator puts all the decisions that are waiting into its next
transaction, up to 256 or for up to 50 ms, so one sync and one trip to the standby serve them all.

Not built, so not measured: `SERIALIZABLE` with retries, and a shared lock for certifying with an exclusive one for the switch.
Either would let coordinators certify in parallel. But ticks would no longer commit in order, and "what has changed after tick T",
which is all that nodes ever ask, would stop being one indexed query. One lock passes the bar, so we kept it.

**Rule 5 comes free.** Every transaction writes, so its commit is synchronously replicated, and proves all that it read. Not-found
is answered only from one. Lookups that find something take no lock.

**The mirror.** Each coordinator keeps the fleet and the live bitmaps as of its last commit, and answers heartbeats from that.
An old mirror can only find too little garbage. It gives way to another coordinator after 2 s without a commit.

**The ledger's own clock** gains at most a second from one transaction to the next. So neither an outage nor a wrong wall clock
makes nodes dead or sessions old.

**A frozen coordinator** holds the lock. PostgreSQL ends its transaction after 2 s. SQLite's lock is the kernel's, on a file, and only its
holder's death frees it. So there a [writer process](bugs/recovery-10.md) holds it, and does as PostgreSQL's server does.

## Failover

`scripts/ha-ledger` runs three PostgreSQL 15 servers under Patroni 3.0.2 with ttl 4. `failover.rs` strikes the primary under load,
mid-change. No upload failed, and no certified blob was denied or lost. From the fault until ten more uploads had been saved:

| the primary is | seconds (each run; load average over 60, and 160 in the last) |
| --- | --- |
| killed | 10.3, 9.1, 17.3 |
| frozen, and thaws once replaced | 10.8, 12.1, 19.6 |
| cut off from its standbys and etcd, but not from coordinators | 12.2, 20.0 |

Uploads wait 15 s, so the margin is thin. One that runs out gets 503, never a wrong answer.

## Size

`cargo bench -p coordinator --bench ledger`: one real coordinator over TLS, 2,000 nodes, 900 acknowledgements a stripe, and
16 gateways with a lease in every volume. PostgreSQL 15 with 2 GB of buffers, on tmpfs and with no standby, so **syncs and
replication cost nothing here**. They add one wait to each transaction, of up to 50 ms of decisions. One run, on 32 cores with a
load average of 57 to 103, before the tables for names and deletion were added.

A blob of 900 MB has 39 stripes. Ten million of those would take 122 GB, so the last nine million have 3 each.

| blobs | 0.1 M | 1 M | 10 M |
| --- | --- | --- | --- |
| stripes | 3.9 M | 39 M | 66 M |
| database | 1.2 GB | 12.2 GB | 23.8 GB |
| bytes a blob | 12,247 | 12,188 | 2,382 |
| stripes certified a second, 256 in flight | 2,477 | 3,028 | 2,221 |
| certify alone, p50 / p99 ms | 1.9 / 3.9 | 1.6 / 3.3 | 2.1 / 5.0 |
| record 39 stripes | 2.7 / 5.7 | 1.4 / 2.8 | 3.8 / 8.7 |
| look up 39 stripes | 0.47 / 2.5 | 0.46 / 0.93 | 0.94 / 2.5 |
| prove not-found | 0.52 / 2.5 | 0.69 / 1.4 | 1.26 / 3.3 |
| plan, 160 nodes replaced, ms | 15 | 19 | 22 |
| switch, ms (one sample) | 20 | 35 | 31 |
| start a coordinator, ms | 31 | 73 | 113 |

Certifying, planning and switching stay within twice their time at the smallest. Looking up is at 2.0 times and not-found at 2.4,
which this run can't tell from noise: an earlier one had not-found at 0.97 ms at the smallest size. Starting grows with the leases,
one for 1,024 stripes, since the mirror reads them all. Extrapolated to 40 PB (1.75 billion stripes): 550 GB, and about 3 s to start.

**What was slow.** With many gateways and volumes, a transaction's stripes hardly share leases, so each stripe cost three trips:
read its lease, insert, write its lease (fe5c79f). Now open leases stay with the connection between transactions, and are written 32 to
a statement (a13403e). Alternating runs at 10,000 blobs, load average 103 to 184: 2,134, 1,902 and 2,537 stripes a second before;
2,588, 2,739 and 2,586 after. We had expected nearly three times. Each stripe still costs one trip under the lock, so a database
that is 0.5 ms away would fall below the bar; [that has been cured since](ledger-distance.md).

**It was noise.** Now each size has a server of its own, all run at once, and they take turns call by call. With the code unchanged,
and a load average of 400 to 600, lookups took 0.74, 0.77 and 0.77 ms, and not-found 0.73, 0.74 and 0.77. Those lookups were spread over
every blob of 39 stripes, where the first run's kept to 100,000. Looking up only 100 of them took 0.54 ms at every size, so cold
buffers cost 0.2 ms, and no index shows. [The benchmarks](benchmarks-ledger.md) have the present figures.
All of this is in memory: a lookup that has to go to a disk for each of its 39 stripes has not been measured.

## Describing stripes to healers

0.2 has no digests: see [ledger-rows](ledger-rows.md).

A node that takes over 16 slices asks for the root and length of 870 million stripes. With 200 such nodes that is 175 billion rows,
each stripe a hundred times: a million a second over two days, and three million at 850 MB/s. A volume's stripes arrive among those of 31
others, so each row is on a page of its own. Eight connections gave 690,000, 640,000 and 170,000 rows a second at the three sizes, from
memory. So it would have been the limit, and more so from a disk.

A cache in the coordinators would need 70 GB each, or healers that keep in step. Asking the node that hands over would make a second
source of truth. Neither was built. But a closed lease gains no stripes, and a stripe never changes. So the first healer to ask for
64 or more of a closed lease's stripes leaves a *digest* of it, in one row of about 42 bytes a stripe. The lease's own bitmap says
which still live, and any that a digest lacks are read as before, so it can only be slow and never wrong.

| stripes described a second, eight calls at a time | 0.1 M blobs | 1 M | 10 M |
| --- | --- | --- | --- |
| from rows (load average 510) | 690,000 | 640,000 | 170,000 |
| from rows, leaving digests (200) | 290,000 | 200,000 | 260,000 |
| from digests (200) | 9.5 million | 9.2 million | 8.0 million |

Each is one burst of 200 pages, so the last row rests on 50 ms. One page of 2,048 at a time took 11 to 22 ms from rows, and 2.0 to 2.2
from digests. We first meant to write the digest when the lease closes. But a gateway's death closes a lease in every volume at
once, and reading all their rows would have held the lock.

## Forgetting nodes

At 8% a week the fleet's record gained 8,000 retired nodes a year, and it is sent to every gateway at each of its changes. Removing
them would renumber the rest, in seats and in acknowledgements that are on their way. Instead a new node takes the number of one
that is retired, has no slice, and has been silent for 30 days. So the record stops at the fleet and a month or so of its leavers.

The newcomer goes on counting the old node's incarnations, so one that was only frozen has its heartbeat refused, and stops. One that
restarts shows its folder's tick. That is older than the forgetting, so it is refused until it is emptied, even if a new node has
its name. A dead node that nobody retired is never forgotten, since it is promised that it can come back.

## Running it in release 0.2

**SQLite** (`sqlite://PATH`, with no percent-encoding) is for one machine. Each coordinator starts a second process, `shardtide ledger writer`, which takes the lock for it
and lets go if the coordinator is silent for 2 s. A writer that is frozen itself is killed by another coordinator's, and replaced. For that the
coordinators must run as one user and see each other's processes, so containers have to share a PID namespace. No other program is killed:
an open transaction in `sqlite3` stops all writes.

**PostgreSQL** is for a fleet. [`shardtide fleet`](../docs/ledger.md#ledger-machines) sets it up, with failover and backups; what follows is for a PostgreSQL of your own.
With indexes, a blob of 900 MB takes 2.9 KB from `put`, and 6.9 KB on average if two thirds come in S3's small parts.
Deleting a blob frees that for reuse, but for its ID, which is kept for ever. The [record of edits](record-of-edits.md) keeps about 300 bytes of each edit for a month. For an archive, set these, so that the small tables that turn over in
minutes never wait for the vacuum of a large one:

    autovacuum_naptime = 10s
    autovacuum_max_workers = 6

Let no transaction stay open for long on the primary, or on a standby with `hot_standby_feedback`. Until it ends no dead row can be
removed, and every decision has to step over all of them.

The coordinators' user must own the database, or PostgreSQL 15 and later won't let it make tables. Give them all the same, so that each can end the session of one that has stalled. [Physical backups](../docs/ledger.md#backups) need a user that may replicate.

The password goes in the URL in `coordinator.toml`, percent-encoded: `%2F` for `/`, and `%23` for `#`. A coordinator that can't use the ledger keeps trying, and
logs why. `No such file or directory` there means the file in `sslrootcert`, and `invalid port number` may mean a password that isn't encoded.

The ledger is in the first schema of the user's `search_path` that has one, or is made in the first. No other schema is touched.
Use a database in UTF-8. In another encoding, tokens' names must be ASCII.

**A password goes to another machine only over verified TLS,** since whoever has it can add an admin's token. Each server needs a certificate for its name
in the URL, from the authority in `sslrootcert` or from one that the system trusts. A URL with no `sslmode`, or a weaker one, is treated as `verify-full`.
Only `sslmode=disable` in the URL itself sends the password without that, to anybody on the path who asks. Sockets and loopback addresses need no TLS.

**Replication must be synchronous, and stay so when no standby is up.** Otherwise a failover can lose certificates. With Patroni
that is `synchronous_mode: true` and `synchronous_mode_strict: true`. `scripts/ha-ledger DIR` runs three such servers on one
machine and prints their URL. With its `ttl: 4` uploads go on after 9 to 12 s, or longer on a very busy machine. With a longer one, uploads in flight
can get 503, and have to be sent again. Up to a second or so of that is for the nodes to show that the new primary lacks nothing.
One that does lack a certificate counts as a restored backup.

It first waits in silence for a checkpoint, which can take minutes. `--checkpoint=fast` hurries that.

`pg_dump` is one long transaction, so use it only while it takes a minute or two. All three work while the cluster runs. `$URL` is the coordinators'
`--ledger`, and a local cluster's `ledger.db` is in `DIR/ledger`. SQLite won't overwrite an earlier backup. **Give each dump a new name, and keep several:** `pg_dump`
empties its file before it connects, and succeeds on a database that has come up empty. It takes the first primary in the URL, so leave a deposed one out.

Keep the output of `shardtide nodes` with it, since recovery needs every node's address and can't ask the ledger. That list lacks the nodes that join later, so save it again after each change.
Keep the join secret too: without it nothing can talk to the nodes. A backup is for the tokens, names and holds. The nodes keep the last 30 days of edits to those, so it must be newer than that, and than an [upgrade from 6b9345b](../deploy/older-upgrades.md#from-6b9345b). **Restoring one is
not enough**, since it lacks the newest blobs. Coordinators, gateways and nodes notice a restored ledger, delete nothing for it, and answer
503 until it has been rebuilt.
