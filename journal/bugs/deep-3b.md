# deep-3b: links and expiring tokens get 503, though one machine has the shards for a read

**Partly fixed.** **Found by** reading the fix of [deep-3](deep-3.md).

**How it showed.** Two machines held half of the shards each, and one was off. A minute later a token for a day got 503 for a read, which a token with no expiry could make.

**The promise.** 6: a stripe stays readable with 2f shards down.

**Cause.** Judging an expiry took recent dates from two machines with nodes, as dating one does.

**Fix.** For a read, the second clock may be that of a gateway or a coordinator on another machine. If the two differ, the later counts. Edits, new expiries and forgetting a token take what they did, so deep-3 stays fixed.

**Tests.** `a_gateway_or_a_coordinator_on_another_machine_is_a_second_clock_for_a_read`, and `scripts/repros deep-3b`.

**Cost.** None known.

**What is left.** If the last machine also runs the gateway and all its coordinators, links and expiring tokens still get 503. That gateway sees the same whether its clock is right or behind, so it can keep only one of promises 6 and 24. `a_machine_that_runs_all_that_is_left_serves_links` is expected to fail.

| option | why not |
| --- | --- |
| trust a machine with n − 2f shards alone | if it is slow, an expired token reads, as in [tokens-1](tokens-1.md) |
| carry a silent machine's last date forward by the gateway's steady clock | [built](../patches/deep-3b.patch), and it served the token on real processes. But if the last machine is paused with its clocks, expired tokens read for that much longer. A refusal is the lesser harm |
