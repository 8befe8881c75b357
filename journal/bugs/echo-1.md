# echo-1: a deleted file that expires at the copy first is added again

**Fixed. Found by** an independent test of the fixes of [guess-1](guess-1.md) and [guess-3](guess-3.md). a807bacb has it too.

**How it shows.** Both sites have one lifecycle rule, for noncurrent versions and lone delete markers. The copy's rule removes all of a deleted key first. `mirror --delete` sends the file again, so that it is current at the copy for a moment, deletes it, and says "in step". The copy then has a version that its rule had removed. Nothing is lost.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): what the copy's rule removes first "is not sent again within its grace period".

**Cause.** `note_expired` in `crates/shardtide/src/mirror/key.rs` doesn't ask what a rule has removed if the copy has nothing under the key.

**Fix.** It asks then too. If a rule has emptied the key, the markers that would have nothing under them count as expired with it. Otherwise the mirror would add a lone marker each time that the rule removed one.
The copy's events could tell of those markers, but to search them for each key would make a first copy's time grow with the square of its keys.

**Cost.** One request for a key that the copy lacks, if the original has a marker or a noncurrent version of it. A key with one version takes none.

**Test.** [a-deleted-file-that-expires-at-the-copy-first-is-added-again.py](../../tests/regression/mirror/a-deleted-file-that-expires-at-the-copy-first-is-added-again.py).
