# back-2: `undelete` passes over a master that 0.2.0 has hidden

**Found by** an independent test of the fixes to `undelete`. **Open.** Release 0.2.0 brings the master back.

**How it shows.** Under 0.2.0, with versioning, a leaked token overwrites a master and then removes it by its ID. After the upgrade, finished or not, `undelete --by` says that there is nothing to bring back,
and counts the master as a noncurrent version. With no flags it gives the key the draft from before the master. Both exit with 0.

**The promise.** [`--by` brings back what the token removed](../../docs/undelete.md#which-version-comes-back), and an earlier removal that can't be judged gets `keep`.

**Cause.** 0.2.0 kept only a version's last removal, so the pruning erased the overwrite. `Past::spells` (ledger/src/hidden_list.rs) then gives the version no spell, as if it had never been current.

**Suggested fix.** Give such a version a doubtful spell, which ends when the next version was written.

**Script.** [undelete-passes-over-a-master-that-0.2.0-has-hidden.py](../../tests/regression/upgrading/undelete-passes-over-a-master-that-0.2.0-has-hidden.py).
