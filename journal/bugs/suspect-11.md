# suspect-11: a paused host gives 404 for a confirmed file, and lists an old value

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** One host has the ledger, a gateway and six of the nine nodes that grant [read leases](../read-leases.md). It is paused with its clocks, and a spare ledger confirms edits. As it wakes, its gateway answers by the lease that it had. Promise 22 excludes this case, but the defaults allow it.

**Cause.** The nine are spread over addresses and failure domains (protocol/src/fleet/mark_replicas/group.rs), and a host of virtual machines is neither.

**A fix, untried.** Grant leases only where racks or hosts are declared, with at most two of the nine in each.

**Test.** [A script](../../tests/regression/clocks/a-paused-host-answers-by-a-lease-that-has-ended.py), which CI leaves out, since it is a race.
