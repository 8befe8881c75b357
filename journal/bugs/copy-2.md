# copy-2: a copy with versioning shows a renamed master under no name

**Found by** an independent test of the fixes to the mirror and the commands.

**How it shows.** `mirror --delete` puts a marker on the old name before the new one is there. If it is killed then, both keys give 404 at the copy. If the rename is undone during a run, that run deletes the master and says "in step". The bytes stay as a noncurrent version, which a lifecycle rule may expire.

**The promise.** docs/moving.md: "an old name goes only once a new one is there", and exit 0 means that the copy has all, "whatever was renamed meanwhile".

**Cause.** `KeyRun::taken_by` in crates/shardtide/src/mirror/key.rs sees no name taken by a marker or an overwrite if the copy keeps versions. `Leaving::unless_one_has` and `find_what_has_moved_on` count a noncurrent version as a name.

**Fix.** While bytes are current at a key of the original, a deletion at the copy waits until one such key shows them there. A new value waits for one pass only, since keys may swap, and the old one stays a version.

**Test.** `mirror_safety::only_what_has_been_deleted_goes`.

**Cost.** Up to three more questions to the original for each value that is covered.

**Script.** [mirror/a-copy-with-versioning-shows-a-renamed-master-under-no-name.py](../../tests/regression/mirror/a-copy-with-versioning-shows-a-renamed-master-under-no-name.py).
