# mark-1: a gateway that had been paused through a rebuild stopped the new ledger

**Found by** an independent test of [three rounds](../three-rounds.md).

**Seen.** A gateway was paused with its clocks while a commit's answer was on its way. It woke after the ledger had been lost and rebuilt. Uploads then got 503, and asked for another rebuild. b7cba580 went on.

**Cause.** The answer now brings the mark, and the gateway stored it without asking the ledger again. A limit of 4 s on its age is no use to a clock that stands still.

**Fix.** A node that follows a rebuilt ledger refuses a mark from before that rebuild. Nothing is confirmed on a refusal, so it needs no clock.

**Test.** Its script in tests/regression.

**Left (mark-1b).** A node takes such a mark until it has had a heartbeat's response from the rebuilt ledger. So gateways are still to be stopped before a rebuild.
`a_mark_from_before_a_rebuild_is_refused_before_the_first_heartbeat_too` is expected to fail. It shows that the node stores the mark. That the ledger then stops is by reading.
