# mark-1: a gateway that had been paused through a rebuild stopped the new ledger

**Found by** an independent test of [three rounds](../three-rounds.md).

**Seen.** A gateway was paused with its clocks while a commit's answer was on its way. It woke after the ledger had been lost and rebuilt. Uploads then got 503, and asked for another rebuild. b7cba580 went on.

**Cause.** The answer now brings the mark, and the gateway stored it without asking the ledger again. A limit of 4 s on its age is no use to a clock that stands still.

**Fix.** A node that follows a rebuilt ledger refuses a mark from before that rebuild. Nothing is confirmed on a refusal, so it needs no clock.

**Test.** Its script in tests/regression.

**mark-1b.** A node still took such a mark between its join and its first heartbeat's response. The answer to the join now names the last rebuild, and a node that hasn't joined takes no mark:
`a_mark_from_before_a_rebuild_is_refused_before_the_first_heartbeat_too`.
