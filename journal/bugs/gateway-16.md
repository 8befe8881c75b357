# gateway-16: uploads kept their memory while they waited for the nodes' marks

**Seen.** In one seed of the simulator's `busy-ledger` case, with no fault, an upload was refused: "the gateway is overloaded". It didn't come again in 200 more.

**Cause.** Each stripe is charged at least 2 MB, so that gateway saves 39 at once, and refuses when 32 more have waited for half a second. An upload kept its last stripe
until it was answered. That includes the rounds of [recovery-6](recovery-6.md) and [recovery-8b](recovery-8b.md), which all uploads share. So while one round was slow,
uploads that the ledger had already committed filled the pool. A passing seed had 64 uploads and parts under way after such a round.
The failing seed's log is gone, so that this was its cause is an inference.

**Fix.** The stripe is dropped once the ledger has decided. A verdict of "try again", which no editor sees, waits for no round.

**Test.** `uploads_that_wait_for_the_mark_leave_their_memory_to_others`.

**Cost.** Nothing. A ledger that is too slow to commit still makes a gateway refuse uploads, as it should.
