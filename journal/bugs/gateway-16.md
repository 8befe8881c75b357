# gateway-16: uploads kept their memory while they waited for the nodes' marks

**Seen.** In one seed of the simulator's `busy-ledger` case, with no fault, an upload was refused: "the gateway is overloaded". It didn't come again in 200 more.

**Cause.** Each stripe is charged at least 2 MB, so that gateway saves 39 at once, and refuses when 32 more have waited for half a second. An upload kept its last stripe
until it was answered. That includes the rounds of [recovery-6](recovery-6.md) and [recovery-8b](recovery-8b.md), which all uploads share. So while one round was slow,
uploads that the ledger had already committed filled the pool. A passing seed had 64 uploads and parts under way after such a round.
The failing seed's log is gone, so that this was its cause is an inference.

**Fix.** The stripe is dropped once the ledger has decided. A verdict of "try again", which no editor sees, waits for no round.

**Test.** `uploads_that_wait_for_the_mark_leave_their_memory_to_others`.

**Cost.** Nothing. A ledger that is too slow to commit still makes a gateway refuse uploads, as it should.

**Since [recovery-6d](recovery-6d.md)** a put to a name waits for one shared round before the ledger decides, and keeps its last stripe meanwhile, since it may have to send that again. In the archive that is up to 100 ms and the round itself,
or a second while over f shards are slow. So a slow round can again fill the pool with S3 puts, and further uploads then get 503 until it ends. That is by reading: neither the test nor the simulator puts to names.
Hearing the nodes while the stripe is being sent would save that, but would widen the window of [recovery-6g](recovery-6g.md), so it was not done. Now that is fixed, and [it is](../mark-replicas.md).
