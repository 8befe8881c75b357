# peak-ledger: uploads collapse at the peak if the ledger's primary is slow

**Fixed:** a [second run on 500 machines](../a-thousand-machines.md) didn't collapse so, though it showed [starved-ledger](starved-ledger.md). An outage, with no wrong answer. **Found** [on 500 machines](../redesigns-on-machines.md#b-a-change-on-500-machines), at 4,000 uploads a minute, with a third to a half of the primary's four cores stolen, and round trips of 2 ms.

**How it showed.** These are medians in the calm, in s, on gateways that had idle cores:

| | four gateways | five others |
| --- | --- | --- |
| HEAD of a blob; a read | 0.05 to 0.1; 0.2 | 0.06 to 0.14; 0.2 |
| a 404; a certificate | 0.6 to 1.0; 0.6 to 1.1 | 4.9 to 6.0; 5.1 to 6.8 |
| an upload under 4 MB; over 25 MB | 0.9 to 1.0; 1.3 to 1.5 | 6.0 to 7.7; 6.0 to 9.1 |

In the change those waits passed the clients' timeout. They sent everything again, and over half of the uploads gave up.

## Cause

We put a proxy before PostgreSQL that delayed and logged every round trip, under three coordinators, six gateways, 20 nodes and `shardtide bench` at 4,000 small uploads a minute. Each commit waited 2 ms, as for a standby.
At 2 ms an upload took 72 ms. At 16 ms, which stands for a primary that is slow to wake, the run didn't finish, and 8a78b3d5's uploads took 917 ms. So it was not new, and the lock was fair. There were three causes.

1. **Common calls took a round trip each, under the lock.** A 404 hadn't declared its read of `deletions`. A certificate and a renewal had declared theirs, but any upload before them in the group made that unknown again.
2. **A transaction took no more decisions after 50 ms.** With slow round trips that is two or three such calls, however long the queue. Those that were left had their reads fetched again, under the lock. So a coordinator's capacity was a few 404s a turn, and one with more gateways fell behind for good.
3. **Reads without the lock collapsed too.** Their 3 s included the wait for one of ten connections. In a long queue each read was cut short, which closes its connection, and the next was cut short while it connected. This showed once the first two were mended: 2,741 connections in a run, and for 6 s no lookup at all. The machines' log has what fits it: broken pipes in reads, and handshakes that ended early.

**Wrong guesses:** that recording stripes and counting usage had made commits dear, and that one coordinator got the lock less often. We didn't try the `fsck`.

## The floor

A turn holds the lock for one round trip, a standby's sync, and some 25 statements at about 0.1 ms each: 7 ms at 2 ms. One more round trip serves the decisions that came during the wait, and saves them a whole cycle of turns. We measured 12 ms before the fix. None of that grows with the group, so what matters is that no call adds a round trip.

## The changes

The figures are counts before each change, at the proxy. Times of each by itself were not to be had: the machine's load average was 300 to 1,100.

| change | what it removes |
| --- | --- |
| a 404 declares its read | 10 round trips a second under the lock, of 51 beyond the two of each transaction |
| writers keep a certificate's and a renewal's reads up to date | at most 2 a second with six gateways, and more with larger groups |
| gateways that ask for the unsaved rows share one read | a round trip for each, of up to 1 MB after a switch of 2,000 nodes |
| the table of processes goes with the commit, and so does the note of what is vouched for | 1.5 a second, and up to 0.5 |
| a turn decides for as long as it waited, from 50 to 250 ms | the fixed capacity. A flood at one coordinator still has only 50 ms, since the others keep it waiting so little |
| blobs, holds, names and deletions by key share statements, and a stripe that joins its blob in the same transaction is never written to `stripes` | six statements for each upload: 370 of 1,800 a second |
| the log of views comes with the lock, and is written with the fleet | two round trips for each change of the fleet, and one at each other coordinator. Not measured |
| a check of marks that has waited 250 ms for the lock reads the view's number first | reading and decoding the fleet, 359 KB, for each gateway each second, just when the ledger is slow. Not measured |
| pages of the record come as bytes, not in hexadecimal | half of 26 MB/s after a switch of 2,000 nodes |
| a read's wait for a connection is timed apart, and a lookup takes one round trip, not two | the third cause, and 107 round trips a second |

**Together,** 37c2e275 beside ace5d2fe, which has other changes too. One run of 20 s each, at the same time, at a load average of 300 to 400. That starved every process, so compare the columns and ignore the rates.

| | 16 ms, 4,000 a minute: before | after | 2 ms, 20,000 a minute: before | after |
| --- | --- | --- | --- | --- |
| blobs recorded | 321 | 949 | 644 | 1,824 |
| most round trips in a transaction | 5 | 5 | 16 | 5 |
| transactions with over three | 30% | 18% | 38% | 7% |
| statements for each blob | 15 | 6.5 | 15 | 4.5 |
| connections opened, with the start and the end | 196 | 60 | 1,893 | 54 |
| PostgreSQL's processor time for each blob, reads included | 9.2 ms | 2.1 | 19 | 1.9 |

**The aim of fivefold headroom at 2 ms is not shown.** The lock's round trips no longer grow with the load, but the machine couldn't carry that load.

**Not chosen.** 404s and certificates still take the lock. In a group they now cost a row each, and only a commit proves that the server is the primary.

**The price.** A read that queues at a silent server fails after up to 5 s, where it was 3, unless a failover ends it first. One that would have waited 2 to 3 s for a connection now fails.

**Left.** The liveness record, 330 KB for 2,000 nodes, is written under the lock once a heartbeat by each coordinator. The references of a blob that exists, and dropping a hold, take round trips of their own.

**Tests.** `no_common_call_takes_a_round_trip_of_its_own` and `a_read_that_has_queued_has_all_its_time_and_keeps_its_connection`. A coordinator's `ledger_*` counters give its transactions, decisions and round trips, and how long it has waited for the lock and held it.
