# filler-2: after a rehearsed rebuild, identity files that were set aside were dropped

**Found by** an independent test of the fixes to the store. A fix of [ruin-3](ruin-3.md) had caused it, and it was never released.

**Seen.** [identity-1](identity-1.md) was back, on nodes that had been through a rebuild whose ledger was never used.

**Cause.** Such a file notes a rebuild that is above all its marks, and so outdated itself.

**Fix.** Only a rebuild that the file doesn't note counts.

**Test.** `an_identity_file_is_not_outdated_by_a_rebuild_that_it_notes_itself`.
