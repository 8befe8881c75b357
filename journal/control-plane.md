# A control plane for 10,000 nodes

All figures are of single runs of the dev profile, on 32 cores that builds and tests kept at a load of 150 to 350. They overstate every wait. Nothing here has been timed on an idle machine.

## The problem

While 160 nodes joined 2,000, the median upload went from 105 to 455 ms before anything had moved. Decoding, and the allocating that goes with it, led the nodes' profile:
each join changed the roll, and every node got all of it again. Gateways got the whole fleet and every token with each view. At the switch the coordinators went from 0.7 cores to 4.4, on
`status` and on building a roster for each call.

An idle fleet held the ledger's lock for 4% of the time for each 1,000 nodes. Each coordinator decoded, merged and encoded the liveness record under it every second, cloned the fleet five times a
second, and read the whole fleet again whenever another had changed it.

## Deltas

A reader names its copy by a [digest](../crates/protocol/src/delta.rs), and a coordinator keeps the last deltas by their bases' digests. A counter would not do: a ledger that has gone back repeats
one, and no two coordinators see the same series of views. With digests, the worst that a mix-up costs is a whole value.

- A node gets deltas of the roll. It still needs all of the roll once, since any node may call it.
- A gateway gets deltas of the fleet, and the tokens only when they change. It still copies its fleet to apply one, since requests share the old.
- A node's memo and the peers that it watches are left out while their digest is the same.
- Coordinators follow each other by a [short log](../crates/ledger/src/view_log.rs) in the ledger. The fleet is still written whole, so there is no migration, and a backup or a rebuild needs no log.
  A row for each member would spare that write, and was not built.

## Passes without the lock

From 256 nodes on, a [reconcile pass](../crates/coordinator/src/reconcile_pass.rs) takes its basis in one transaction, is worked out on another thread, and is committed by a second transaction if the
fleet, the liveness record and the database's instance are the same. After a heartbeat's time of losing that race it runs under the lock, as it always does in a small fleet. It is one function either way.

Thought through and not built:

- **Each coordinator keeps its own evidence, from a log of sightings.** Diagnosing changes the evidence, so the copies would drift, and verdicts would flap.
- **One coordinator leads.** That adds a hop to every heartbeat's way to the ledger, and a failover to the ways of being called dead.
- **Deltas of the liveness record.** Each update changes a third of it.

## What each step gained

10,000 nodes, by `archive control --seconds 10`. The benchmark was not run before the first row, where 43% and 0.75 cores had been extrapolated from 4,000 nodes. Changes in one row were not measured apart.

| | idle lock | idle cores | slowest certificate, ms: 800 join | the switch | the finish |
| --- | --- | --- | --- | --- | --- |
| deltas, passes without the lock, `status` off the cache | 13.2% | 0.63 | 309 | 480 | 235 |
| fleets encoded and liveness read before the lock, views indexed on another thread, memos left out | 13.1% | 0.50 | 699 | 81 | 360 |
| one search by name for a join, a random phase for each coordinator's joins, two passes a second while calm | 7.8% | 0.54 | 110 | 307 | 285 |

The switch's 81 and 307 are of nearly the same code, which shows the noise. After the second row, half of the sightings of the lock were waits for a sync or for the standby, and about an eighth were writes
of documents. So what was left was the number of transactions, and not the fleet.

## A cold start, which is still slow

`local up` with 4,000 nodes, kept to 12 cores that others were using too, failed after 143 s with 186 warnings of unwell nodes. A node that has no roll keeps a peer's call waiting, and looked again every 10 ms.
With seven watchers that is 700 wakings a second, on each node that the overload had kept from its heartbeat. It now backs off, and processes start 128 at a time.

With those and all of the above, it came up in 62 s with no node diagnosed. Joining took 30 s of that. When `local up` returned, `status` still counted over f shards as failed, and why was not traced.
The aim was 20 s. The nodes' main threads took 430 of the 740 processor seconds, with a flat profile of wakings and timers. That is the next thing to cut.

On 2,000 nodes the stall just after the switch is not cured by any of this alone. It was 5.3 s before, at a load of about 70, and 8.5 and 17 s after, at loads of 450 and 580. In the last of those the change also
took three times its bound.
