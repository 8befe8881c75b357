# A ledger that is far away

On 25 machines, 30 ms between two sites tripled the median upload. We guessed at the ledger's one lock. Counting confirmed it: a
blob of one stripe took 16 statements, each a round trip, and all but the first under the lock. Even an idle coordinator's round took
seven, five times a second. So one far coordinator kept all the others waiting.

## What was built

A decision is still plain sequential code, and sees what the one before it wrote. But [`statement_batch.rs`](../crates/ledger/src/statement_batch.rs)
holds writes back until the next read or the commit, and a decision names what it will read. A group of up to 256 then takes two
messages: `BEGIN`, the lock and the reads; and the writes with `COMMIT`. The lock is held for one round trip. What is named is only
a hint: any other read takes a trip, with the held writes ahead of it. All open leases stay with the connection.

The driver can't pipeline statements with parameters, so values are written into the SQL, as numbers or in hexadecimal. Documents
still go as parameters, in a trip of their own, which keeps the tokens' hashes out of the database's log. Not built: a second driver
for PostgreSQL alone, which would have split every query in two; and stored procedures, which would have split every decision.

The risk is a remembered read that a write has made false. A write forgets all that is known of its table, unless its author takes
on the keys that it touches. `groups.rs` takes 600 random steps 30 at a time on one database and singly on the other, and compares.
It caught each of three bugs that we planted.

## Measured

`cargo bench -p coordinator --bench ledger -- distances 0 0.5 2 30`. One coordinator is beside PostgreSQL, and one is behind a proxy
that delays every byte. Four editors at each save blobs of one stripe; then 256 stripes at a time are certified through the far one.
On tmpfs with no standby. Before (2a51830) and after (023fe74 and on) ran at the same time, with a load average of 150 to 275.
Times are those of `Keep` in ms, p50 / p99 of 80.

| round trip | near, before | after | far, before | after | far's stripes a second, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| the proxy alone | 4.2 / 14 | 3.6 / 13 | 8.6 / 21 | 4.4 / 11 | 1,750 | 5,921 |
| 0.5 ms | 4.4 / 29 | 3.3 / 8.8 | 21 / 67 | 5.4 / 21 | 676 | 6,105 |
| 2 ms | 21 / 78 | 3.6 / 17 | 66 / 191 | 8.8 / 16 | 255 | 3,695 |
| 30 ms | 192 / 671 | 8.1 / 73 | 2,060 / 2,580 | 95 / 172 | 9 | 1,493 |

On SQLite, three runs each: p50 of 3.2 to 4.4 ms before, and 2.6 to 3.2 after.

**The price.** PostgreSQL now plans every statement, at 0.03 to 0.17 ms each. On a local socket a lone certification went from 1.5
to 1.9 ms to 2.8, and proving not-found from 0.3 ms to 0.8 or 0.9. Half a millisecond of network more than pays for it.

**Tried, and no different.** Decisions that arrive during the wait for the lock join the group, which costs a trip if they read. At
30 ms the far median was 101 and 105 ms with that, and 91 and 101 without. It stays, since with many coordinators the wait is most of
the time. Putting rounds and renewals first, before uploads spoil their reads, gave 95 and 97, and was dropped. Each figure is one
run, at a load average of 1,250.

**What is left.** Deleting a blob takes two trips, and dropping a hold two, each under the lock. A far standby adds its own round trip
to every commit. [On machines](benchmarks-machines.md#other-faults-on-25-machines) the median upload at 30 ms fell from about 0.9 s to 0.5.

## Noticing a new primary

On real machines a silent primary stalled uploads for 7.2 s, although its standby was promoted after 2.5 s. A coordinator waited out
5 s for its transaction, and could then wait 3 s more to connect to the same silent server.

A shorter limit would fail sound transactions that wait for a frozen coordinator's lock. Instead, once a transaction is 0.5 s old,
the coordinator asks every server five times a second whether it is the primary **of a later timeline**. If one is, it gives up the
transaction and its reads, and goes on there. That is as safe as timing out, since only a commit proves anything. Without the
timeline, a deposed primary that hasn't heard would draw coordinators away from a slow true one.

`… -- failover 1 2.5 4 6` cuts the line to a primary, closing nothing, and promotes its synchronous standby later. Seconds from the
cut, with the asking switched off and on, at a load average of 400:

| promoted by | a blob saved, before | after | a blob looked up, before | after |
| --- | --- | --- | --- | --- |
| 1.1 | 5.1 | 1.3 | 3.1 | 1.3 |
| 2.6, twice | 5.1, 5.1 | 2.7, 2.8 | 3.1, 3.1 | 2.8, 2.8 |
| 4.1 | 5.1 | 4.3 | 6.2 | 4.3 |
| 6.1 | 8.2 | 6.4 | 6.2 | 6.2 |

On the machines a coordinator was cut off as well, which costs gateways time of its own, and isn't in these figures. Repeated there,
with the promotion done 3 s after the cut, the longest stall was 4.1 s.
