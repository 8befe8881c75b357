# copy-7: a loss under another prefix keeps a new master from the copy

**Found by** an independent test of the fixes to the mirror and the commands.

**How it shows.** Each of two prefixes has a mirror, and the copy has a master under both. The first site loses it, and a new cut is put at one key. That key's mirror exits with 75 at every run, and doesn't copy the new cut, though the old bytes are safe under the other key. Release 0.2.0 copies it.

**The promise.** docs/moving.md: overwrites "are passed on", and a lost object's key "holds up no other".

**Cause.** `Leaving::awaited_by` in crates/shardtide/src/mirror/last_name.rs fails if the original has lost the bytes under a name outside the prefix. It never asks whether the copy has another name for them. It came with the fix of [moving-1](moving-1.md).

**Fix.** The name goes if the copy has the bytes under one that the original still has, in any bucket. Otherwise they get a spare key, which fails until they are safe, and the new value is copied.

**Test.** `mirror_safety::a_renamed_file_that_the_original_has_lost_gets_its_new_name_from_the_copy`, and the script.

**Cost.** A spare key for as long as the loss lasts.

**Script.** [mirror/a-loss-under-another-prefix-keeps-a-new-master-from-the-copy.py](../../tests/regression/mirror/a-loss-under-another-prefix-keeps-a-new-master-from-the-copy.py).
