# vote-3: one fast storage machine ties with three that are right

**Found by** an independent test of the vote on the date. It is open, and came with [that vote](../date-vote.md).

**How it showed.** A gateway, a coordinator and two storage machines were four machines. One storage machine came up 30 days ahead. A token with a week left got 401, and a put to a bucket with a default retention got 503. Release 0.2.0 serves both.

**The promise.** No one machine's clock [decides a date](../../docs/operating.md#a-wrong-clock).

**Cause.** Processes advertise names by default, and `WallClocks::is_elsewhere` is false for every name. So `machines` in `date_vote.rs` counts the three that are right as one.

**Suggested fix.** Compare a name with this machine's, or use the address that its link has reached.

**Test.** [The script](../../tests/regression/clocks/one-fast-storage-machine-ties-with-three-that-are-right.py).
