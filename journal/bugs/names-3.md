# names-3: a gateway whose clock is out is ready, refuses all signed S3 requests, and serves expired links (open)

**Found by** an independent test of the clients.

**It takes.** One ordinary fault: a clock that is over 15 minutes out.

**Trigger.** Start one of two gateways with its clock an hour slow.

**Seen.** Puts and gets get 403 `RequestTimeTooSkewed`, while `/readyz` is 200 and `status` says nothing of a clock. An expired link gets 403 from one gateway, and 200 from this one.

**Cause.** `s3s`, and crates/s3/src/signing.rs, `check`, judge dates by the gateway's own clock. crates/client/src/readiness.rs never compares that with anybody's.

**The same mistake.** outside-4 has the same clock in objects' dates.

**Why it is open.** No fix has been tried yet. Suggested, from reading: have a renewal carry the coordinator's wall time. Warn in `status`, and fail readiness, if they are minutes apart. Or say that S3 needs right clocks.

**Test.** `scripts/repros names-3` runs [its script](../../repros/names/a-gateway-with-a-wrong-clock-is-ready-and-refuses-all-of-s3.py), which is expected to show the bug.
