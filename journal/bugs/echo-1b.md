# echo-1b: a file that is saved over expired markers is deleted at the copy, and copied again

**Fixed. Found by** an independent test of the fix of [echo-1](echo-1.md), which caused it. Before that fix the same steps brought the expired file back, which is worse.

**How it shows.** Both sites have one lifecycle rule, for noncurrent versions and lone delete markers. The copy's rule removes all of a deleted key first. At the original the key is then deleted once more, and saved.
`mirror --delete` copies the new file, deletes it, and copies it again. So the copy hides a current file for a moment, and then has it as two versions.
Nothing is lost. The run exits with 75, as it does for any key of which the copy's rule has removed something first.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): every version is copied "in order".

**Cause.** Two functions in `crates/shardtide/src/mirror/key.rs` disagree. While the copy has nothing under the key, `note_expired` counts every marker below the new file as expired, also the one that the copy never had.
Once the file is there, `note_expired_markers` counts only as many as the copy's rule has removed. The next plan then lacks a marker under the file, and versions can only be added at the end.

**Fix.** One function counts them, in `mirror/expired.rs`, and it doesn't ask whether the copy is empty. Once a rule has taken a version from the copy's key, the original's markers with nothing left under them count as expired.

**Test.** [a-file-saved-over-expired-markers-is-deleted-and-copied-again.py](../../tests/regression/mirror/a-file-saved-over-expired-markers-is-deleted-and-copied-again.py).
