# recovery-4b: a stray on an old disk passes for the stripe

**Open.**

**How it shows.** A ledger goes back and leases a number twice, a [rebuild](recovery-4.md) deletes the strays, and then a disk from before the rebuild comes back with some.
Its node reports ready, and never fetches those stripes. Reads go round it, but the margin is too high by its shards until they are handed on.

**Cause.** A live set has only numbers, and a sliver is verified against the root in its own entry.

**A fix to try.** Have a node that is asked for a stripe, and has another root under its number, ask the ledger which is right.

**Test.** `a_node_with_another_root_under_a_stripes_number_is_not_ready_until_it_has_healed`.
