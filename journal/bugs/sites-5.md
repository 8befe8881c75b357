# sites-5: each run brings a deleted, locked file back

**Found by** an independent test of the mirror.

**How it showed.** Every run removed the marker over a version that the copy had locked, and added another. The file was served in between.

**Cause.** An event about any marker doomed all of the copy's.

**Fix.** Versions are removed from the oldest up, and the key is planned anew at each lock. The last marker over a version that stays is kept.

**Test.** `mirror_safety::only_what_has_been_deleted_goes`, and the plan's check of all short histories with locks.

**Cost.** The key is read again for each locked version.
