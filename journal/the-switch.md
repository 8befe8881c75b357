# The switch's first second

**The problem.** At 400 uploads a minute on 2,000 nodes, [the slowest uploads of a change](what-a-change-waits-for.md) were those in flight at the switch. They waited up to 392 ms for their mark, where the calm takes 8.
And coordinators spent about 20 CPU s of a change at the peak decoding rows for the holders of the record of edits.

**The wait was the size of the switch's row.** It is now a quarter as long, and as a rule one gateway stores it before an upload has to.
**fleet-2000's ratio of 1.3 is not shown to be met.** The one quiet run with the first changes gave 1.4, from 2.7, and each of those p99s is a single upload. fleet-storm was not measured.

## The trace

[The patch](patches/profile-change.patch) logs each step of a round of marks, and can turn off four of the changes. Release builds ran on 32 cores, with disks in memory, under `perf`.
The calm was 20 s, and runs ended with their change, so nothing was read back. This is the old behaviour, from when the first gateway heard of the switch:

| from, ms | | took, ms |
| --- | --- | --- |
| 0 to 9 | all four gateways hear | |
| 43 | the first stores the row, of 393 KB, and the successors, of 14 KB, on 253 nodes. That is 100 MB, which the nodes write twice | **113** |
| 158 | it renews the read lease, which was the old epoch's | 22 |
| 190 | a second gateway does the same, since the ledger has yet to hear that the row is saved. Two more uploads queue behind it | **141** |
| 505 | a third has only the successors to carry | 12 |

So of our suspects it was the row. The lease and the successors are small, and no write waited for the old lease to end. The connections for slivers were already dialled before the switch, and those for marks are enough without the newcomers.
Nodes don't fetch the `Fleet` at all, except in that row.

## The changes

| | by itself |
| --- | --- |
| [The row's fleet is deflated](../crates/ledger/src/switch_row.rs) | 393 KB to 91. One gateway's round took 36, 44 and 78 ms in three runs, for 113 and 141. Each of 1,000 holders fetches the row too, so by arithmetic coordinators send 300 MB less |
| [A gateway makes that round as soon as it hears](../crates/client/src/switch.rs), within 500 ms, and renews the lease at once. Only from 128 nodes | Not resolved: see the second table below. Without it, two uploads waited 44 and 91 ms for the row in one run |
| [A row is decoded once](../crates/protocol/src/ledger_row.rs), and pages share its bytes | Coordinators' extra CPU in a change: 21 s without, and 17 with. The peak, where it should gain 20 s, was not run |
| [No row is selected twice](../crates/coordinator/src/recent_rows.rs). The next row's `previous` shows that the ledger still has the last | Counted only in a test. Before, each holder's fetch read the last row again, and in an idle fleet that is the switch's: 26 MB/s from PostgreSQL on 2,000 nodes |
| [Reports go into the ledger half as often](../crates/coordinator/src/rewrites.rs), and at least once a second on each coordinator, as before | 66 to 76 new views in a change, for 128. Each rewrites the whole fleet under the lock. No gain in CPU showed, and the change took 25 to 28 s, for 27 |

None changes the protocol, so the model check is as it was. The early round is the one that a request for a certificate makes.

### How to shorten the row

A fleet of 2,000 nodes before its change, of 359 KB. About 43 KB of that are random numbers.

| | KB | ms, under the ledger's lock |
| --- | --- | --- |
| deflate, at level 1; 4; 6 | 97; **82**; 82 | 1.3; **4.1**; 10.9 |
| zstd, at level 1; 9 | 79; 75 | not timed. It would add a library in C |
| xz | 64 | not timed |
| a delta from the last switch's row | not built | A catch-up would need a chain of rows, which expire after 30 days, and a gap would take a scan |

## The runs

Uploads' p50; p90; p99, in ms. Every run is here, in its order. Each phase has 116 to 207 uploads.

| the first three changes, with no spread of 500 ms | calm | change | coordinators' extra CPU s |
| --- | --- | --- | --- |
| on, in the machine's first run | 51; 98; 162 | 62; 179; 426 | |
| off | 45; 87; 108 | 75; 164; **291** | 22 |
| on | 41; 85; 130 | 67; 126; **182** | 17 |

With them off, four of the five slowest uploads were at the switch. With them on, one was.

**A wrong guess:** that gateways would hear of a switch at different times. They heard within 1 ms, and all four carried the row at once. That took 100 ms, and the renewal beside it 138. Hence the spread.

**The second machine was not quiet:** its processors waited 2,043 s for the host, in 5,585 s of work. So only its counts can be used.

| all five changes | calm | change | gateways that carried the row |
| --- | --- | --- | --- |
| on, in the machine's first run | 72; 158; 245 | 107; 294; 751 | 4, in 216 to 503 ms |
| no early round, and reports as before | 159; 439; 1,002 | 101; 225; 391 | 2, for uploads |
| on | 66; 120; 189 | 75; 147; 403 | 1 |
| rows decoded for each page | 63; 137; 196 | 70; 136; 250 | 1 |

The first of those shows the spread's limit. Once a round takes longer than the gaps, every gateway joins in. A run of fleet-storm was then cut off by its time limit of 95 s, and printed nothing.

## What is left

1. **Every stage is slower while repair runs.** In the quiet run the median upload took 1.25 times the calm's for its size, with 14 of 32 cores busy and 3 of them repairing. That alone nearly spends the ratio of 1.3.
   No function had a tenth of the extra time on nodes, coordinators or repair's threads.
2. **An upload that the switch overtakes is sent again.** One of 2 MB took 193 ms: 85 for the ledger's two answers, and 69 to encode it and reach the new quorum. An earlier stripe has been freed by then, and is read back first.
   Keeping the last stripes of a request while memory is spare would save that, for about one upload in five changes.
3. **An audit of 1,000 nodes,** most likely where a short last stripe has overtaken the one before it. Two of the five slowest uploads, of 25 and 32 MB, spent 45 ms on their check. To take the earlier stripe's own acknowledgements instead
   would miss disks whose reads fail, so that was not built.
4. Nodes still decode a page's bytes one at a time from the wire. All such lists took 0.6 of their 40 extra CPU s.
