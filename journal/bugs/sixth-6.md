# sixth-6: 2 s of lost packets failed `/readyz` on every gateway

**Found by** an independent test of the fix of [fourth-7](fourth-7.md).

**How it showed.** A coordinator's packets were lost for 2.2 s. Its gateways then said for 3 s that they had been paused.

**Cause.** An answer about the ledger's time was dated by its arrival. After one that was late, the next seemed to have leapt.

**Fix.** An answer is known to be from between its question and its arrival, and only a leap beyond both is a pause. A slow answer keeps the bound of the one before, so that it hides no real pause.

**Test.** `a_slow_answer_is_no_pause_and_hides_none`, and `scripts/repros sixth-6`.

**Cost.** None.
