# recovery-4b: a stray on an old disk passed for the stripe

**Seen.** A ledger goes back and leases a number twice, a [rebuild](recovery-4.md) deletes the strays, and then a disk from before the rebuild comes back with some.
Its node reported ready, and never fetched those stripes. Reads went round it, but the margin was too high.

**Cause.** A live set has only numbers, and a sliver is verified against the root in its own entry.

**Fix.** Asking the ledger for every root in every change would be 10¹² lookups a week. So two rules confine strays to disks that can be named.

- A gateway has a mark stored for a lease before it uses it. So a ledger that leases a used number again is noticed, and has to be rebuilt. Before, it could lose a lease of which no node had heard.
- A rebuild notes on each disk that it has checked it. A node whose disk lacks the last rebuild's note [compares every root with the ledger](../../crates/node/src/strays.rs), deletes the strays and heals.
  Until then its slices are not ready, and count against f.

**Tests.** `a_node_with_another_root_under_a_stripes_number_is_not_ready_until_it_has_healed`, `a_slice_whose_roots_are_unchecked_is_not_ready`, `a_lease_is_not_lost_unnoticed_once_an_upload_has_used_it`.
The first used to write the stray into a running node's store, which nothing in a cluster does. It now has a real rebuild and a real old disk.

**Cost.** A round of marks and a transaction for each new lease, which a gateway's first upload waits for. An old disk costs a lookup for each of its slivers, as a successor does, and begins again if its node restarts.
Protocol and format: `NoteRootsChecked`, and a field in `Renewed`, the heartbeat response, the ledger's history and the identity file. A rebuild by an earlier version left no notes, so it starts no check.

**An independent check** looked, by reading, for a stray that passes the check because its number is leased only later, for a lease that is used before its mark after a lost reply, and for a root check that deletes
on an unvouched ledger. It found none: a rebuild skips blocks, the next renewal counts the lease as new, and the check waits as other deletions do. It agrees with the changed test, which also checks that the rebuild has noted every disk.
