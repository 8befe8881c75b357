# copy-1: a held-up removal of a version takes a restored master from the copy

**Found by** an independent test of the fixes to the mirror and the commands.

**How it shows.** Both sites have versioning. A master's only version is removed by mistake, and the mirror's call for that is held up. `undelete` brings it back, and the next run says "in step". Then the call arrives, and removes the copy's version. This is [sites-1](sites-1.md) by version ID.

**The promise.** Each step is conditional on what it was planned from. [The design](../mirror-safety.md) excepts only a copy that runs 0.2.0.

**Cause.** `KeyRun::fence` in crates/shardtide/src/mirror/key.rs removes a version that no key has. That overtakes no removal of another version.

**Fix.** The mirror's removals carry `Shardtide-Unless-Edited`, so any later edit of the key overtakes them, a fence too.

**Test.** `mirror_safety::a_call_that_comes_late_undoes_nothing`.

**Cost.** A header, which 0.2.0 ignores.

**Script.** [mirror/a-held-up-removal-of-a-version-takes-a-restored-master-from-the-copy.py](../../tests/regression/mirror/a-held-up-removal-of-a-version-takes-a-restored-master-from-the-copy.py).
