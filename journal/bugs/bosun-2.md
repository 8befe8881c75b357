# bosun-2: with no room for two copies, two sound ledger machines save nothing

A broken promise. **Open.** An independent test found it. [r3-operator-5](r3-operator-5.md) names it as a cost of its fix.

**How it shows.** The third machine has been off for longer than the primary keeps WAL, and has less free than 1.25 times its copy. The synchronous standby is lost, and the third is started. It is never copied anew, so nothing is saved. 0.3.0 copies it, and goes on.
`status` says only "canceling statement due to lock timeout". The third's log has the reason, but neither that nor the manual gives a way out.

**The promise.** After the first start [any two machines will do](../../docs/ledger.md#ledger-machines).

**Cause.** `_is_spare` (deploy/patroni/shardtide_copies.py) lets a copy go only if the other standby is getting on. This copy is behind rule 6's record, so it may never lead.

**A fix, untried.** Also count a copy as spare if `/sync` doesn't name it and it lacks the recorded position, while the primary is sound and has dropped the WAL that it needs. That gives up a stale copy, which a rebuild could have used. At least name the cause in `status`, and the way out in the manual.

**Test.** [A script](../../tests/regression/deploying/a-standby-with-a-half-full-disk-is-never-copied-once-the-other-is-lost.py). Its control leaves the disk with room.

CI leaves it out, since it takes minutes.
