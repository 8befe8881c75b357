# back-2: `undelete` passes over a master that 0.2.0 has hidden

**Found by** an independent test of the fixes to `undelete`. **Fixed.** Release 0.2.0 brings the master back.

**How it showed.** Under 0.2.0, with versioning, a leaked token overwrites a master and then removes it by its ID. After the upgrade, finished or not, `undelete --by` says that there is nothing to bring back,
and counts the master as a noncurrent version. With no flags it gives the key the draft from before the master. Both exit with 0.

**The promise.** [`--by` brings back what the token removed](../../docs/undelete.md#which-version-comes-back), and an earlier removal that can't be judged gets `keep`.

**Cause.** 0.2.0 kept only a version's last removal, so the pruning erased the overwrite. `Past::spells` (ledger/src/hidden_list.rs) then gives the version no spell, as if it had never been current.

**Fix.** A token's removal by ID under 0.2.0 always gives a doubtful spell, so the key gets `keep`, and the line gives the master's ID. A doubt counts only if it outranks what is sure. Restoring such a version outright would bring back [undo-2](undo-2.md), since it may have lain under a marker.
If 0.2.0 has emptied the key, the dates of the removals show whether a newer version went first, and the rule of [back-1](back-1.md) applies.

**Test.** `a_removal_by_0_2_0_is_undone_unless_it_may_have_been_a_pruning`.

**Cost.** The master has to be brought back by its ID. More keys get `keep`, for one grace period after the upgrade.

**Script.** [undelete-passes-over-a-master-that-0.2.0-has-hidden.py](../../tests/regression/upgrading/undelete-passes-over-a-master-that-0.2.0-has-hidden.py).

**A rebuild may settle the doubt.** A trial of a fleet's upgrade found that one had changed two keys' plans, one of them from `keep` to `replace`. The record of edits has the overwrite that 0.2.0 erased, and the replay keeps it.
A script (last in 8a78b3d5) has each release take each step, on 20 keys. The ten whose second removal 0.2.0 had made gained the first one's spell, and then had the same steps as the other ten, which were unchanged.
So the rebuild is right, and the trial now allows for that.
