# security-4: a read token stopped a gateway, and held off its own revocation

**Seen.** 4,000 requests for a bucket's fixity, each hung up on, stopped that gateway's uploads for two minutes. Meanwhile a revoked token still worked there.

**Cause.** A coordinator finishes a call whether or not anybody waits, and takes 1,024 at a time from a link. Nothing counted a call once its request had gone,
so they filled the link, and `Watch`, `Renew` and commits queued behind them. Plans, `status`, listings and lookups could do the same.

**Fix.** Every call to a coordinator takes a place in a [lane](../../crates/client/src/lanes.rs) for its kind, and the link keeps that place until the answer comes.
A request that hangs up while it waits for a place has cost nothing. The lanes together don't fill the link, and the gateway's own calls and revocations have lanes
that no reader or writer can enter. A wait of 20 s is answered 503 `overload`, and is not taken for a ledger that is away.

**Test.** `no_backlog_of_calls_swamps_a_coordinator_or_delays_a_revocation`.

**Cost.** A gateway makes 2 reports or plans at a time, 8 `status` calls and 16 listings. A flood of one kind still slows others of that kind, through that gateway.

**An independent check** tried to starve one kind of call with another, and found three ways that the lanes had opened or left. Each now has a test that failed before.

- When the ledger hung, reads of remembered blobs queued for a place, and got 503 after 20 s. They now stop waiting as soon as a renewal fails
  (`reads_that_queue_for_a_ledger_that_hangs_are_served_once_it_is_known_to_be_away`).
- Without the ledger each such read left a lookup behind, with no bound, ahead of the uploads' calls. Now at most 32 do (`reads_without_the_ledger_leave_no_backlog_of_lookups`).
- S3's ListParts, which a read token may ask for, shared a lane with every completion. It is now a listing (`listings_of_parts_hold_up_no_upload`).

No call waits for a place while it holds another, so the lanes can't deadlock. `the_lanes_together_do_not_fill_a_link` ties their sum to the link's limit.
