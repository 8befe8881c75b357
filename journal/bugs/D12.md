# D12: a node's live sets grew, and took time to load

**Fixed** for the part that had no end. It broke no promise. In the third year of the worst archive that was [measured](../live-sets.md#limits), a node took 979 MB and 48 s.
A node that is loading serves reads and uploads, and counts against f meanwhile.

**Cause.** The ledger keeps a row for every lease, and a node that started loaded them all, and kept each one's number. Leaving emptied leases out had been weighed. But a cursor didn't say whether its node had such a lease
before it was emptied, and one that had would keep its slivers for ever.

**Fix.** From version 13 a first load's cursor names the commit at which the node had nothing. Leases that had closed and been emptied by then are skipped, at no cost, since a coordinator keeps them in an order of their own.
The last page has the last lease that has closed, by which the node knows that all earlier ones have, and it keeps only that number. A coordinator that is behind that commit gives no page.
So a node's load and memory go by the leases that still have a stripe.

A lease's slice files go when it is emptied, but a sparse one's stay. The node asked each file's size at least once a minute. It now asks about at most 20,000 a minute, unless that takes under 0.5% of the time.

**Tests.** `a_node_that_starts_loads_no_row_for_each_lease_that_has_been_emptied`, which was expected to fail, and `a_lease_that_is_emptied_during_a_first_load_is_taken_back_and_no_laggard_gives_an_older_one`.

**What is left.**

- Sparse leases and their files are not merged. Random deletion empties few leases, so that third year gains little: its 450,000 files stay. A file is named by its lease, and reading back takes turns by leases, so merging them is a new format.
- The ledger and the coordinators still keep about 100 bytes for each emptied lease.
- The benchmark of starts was not run again.
