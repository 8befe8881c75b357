# operator-7: the grace ran out while a restored ledger refused every request

Found by an independent test of the operator's tools.

**How it shows.** A master is deleted by mistake. With most of its grace left, the ledger goes back by one upload. The cluster notices, and answers 503 until an operator rebuilds that ledger. Afterwards `undelete` says "There is nothing to bring back". If the coordinator is stopped for the same time, the master comes back. The key and its metadata are lost. The bytes stay under their ID, with the hold `(rebuilt)`.

**Promise.** 19: a deleted object can be brought back for the grace period, and "That outlasts a failover and a rebuild".

**Cause.** On a ledger that is marked as restored, `decide_group` (crates/ledger/src/sequencer.rs) decides nothing, but commits, and the lock has moved the clock on. No liveness update is made, so none records a pause. The rebuild then deletes the liveness record, by which the next update would have made up for that.

**Fix.** That of [operator-4](operator-4.md): after a rebuild every grace begins anew.

**Test.** `the_wait_for_a_rebuild_uses_up_no_grace`.

**Cost.** Hidden versions stay for up to one grace longer. Their blobs had the hold `(rebuilt)` already.

**Script.** [the-grace-runs-out-while-a-restored-ledger-refuses-every-request.py](../../tests/regression/rebuild/the-grace-runs-out-while-a-restored-ledger-refuses-every-request.py)
