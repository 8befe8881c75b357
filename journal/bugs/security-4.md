# security-4: a read token stopped a gateway, and held off its own revocation

**Seen.** 4,000 requests for a bucket's fixity, each hung up on, stopped that gateway's uploads for two minutes. Meanwhile a revoked token still worked there.

**Cause.** A coordinator finishes a call whether or not anybody waits, and takes 1,024 at a time from a link. Nothing counted a call once its request had gone,
so they filled the link, and `Watch`, `Renew` and commits queued behind them. Plans, `status`, listings and lookups could do the same.

**Fix.** Every call to a coordinator takes a place in a [lane](../../crates/client/src/lanes.rs) for its kind, and the link keeps that place until the answer comes.
A request that hangs up while it waits for a place has cost nothing. The lanes together don't fill the link, and the gateway's own calls and revocations have lanes
that no reader or writer can enter. A wait of 20 s is answered 503 `overload`, and is not taken for a ledger that is away.

**Test.** `no_backlog_of_calls_swamps_a_coordinator_or_delays_a_revocation`.

**Cost.** A gateway makes 2 reports or plans at a time, 8 `status` calls and 16 listings. A flood of one kind still slows others of that kind, through that gateway.
