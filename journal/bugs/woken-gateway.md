# woken-gateway: a gateway that had been paused stalled its first upload, and failed it

**Fixed.** A stall and a 503, with no loss. **Found by** the simulator's seed 92, once read leases were drawn.

**How it showed.** A gateway was frozen for seven times `dead-after`, and got an upload meanwhile. It answered 9 s after its thaw: "some of the upload was lost before it was certified". The retry had met the other gateway in the same state.

**Cause.** The ledger had closed its session. It numbered the stripe under its old lease, without waiting for its next renewal, and freed the bytes once it had a quorum.
Told that the lease was closed, it tried for 5 s to read them back. But to the nodes they were garbage, and `delete-after` was 0. With a real fleet's delay the reading would have worked.

**Fix.** If no renewal has ended for as long as a session may be silent, a stripe waits for the next before it takes a number. One that fails counts too, so uploads still flow while the ledger is away.

**Test.** `after_a_pause_that_may_have_closed_its_leases_a_session_waits_for_a_renewal`, and the simulator's `stale` faults.

**What is left.** A machine whose clock stood still, or whose renewal was under way when it froze, still takes the old path.
