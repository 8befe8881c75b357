# names-3: a gateway whose clock was out was ready, refused all signed S3 requests, and served expired links

**Found by** an independent test of the clients.

**How it showed.** Start one of two gateways with its clock an hour slow. Puts and gets get 403 `RequestTimeTooSkewed`, while `/readyz` is 200 and `status` says nothing of a clock. An expired link gets 403 from one gateway, and 200 from this one.

**Cause,** as the code then was. `s3s`, and crates/s3/src/signing.rs, `check`, judge dates by the gateway's own clock. crates/client/src/readiness.rs never compares that with anybody's.

**The same mistake.** outside-4 has the same clock in objects' dates.

**Fix.** A gateway [compares its clock](../../crates/client/src/time/date.rs) with a coordinator's and with the middle one of the nodes'. If both say that it is over 10 minutes out it isn't ready, and `status` names it. A link also expires by the middle one of those three clocks. The script waited for `/readyz`, so it now waits for `/healthz`: [the patch](../patches/names-3.patch).

**Test.** `an_outvoted_clock_is_named_and_changes_nothing`, `a_link_expires_by_the_clusters_clock`, and `scripts/repros names-3`.

**Cost.** None.
