# mirror-forgot: after a gap in the edits, the mirror could remove an old version at the copy

**Found by** reading [what the mirror's safety leaves](../mirror-safety.md). It was never run.

**How it would show.** The original is rebuilt with no recent backup, and forgets a version that lay under a delete marker, and the marker. The key's events then look complete. If the same bytes are put and removed, the mirror removes the copy's old version too.

**Cause.** That of [old-backup](old-backup.md): the rebuild forgot the version.

**Fix.** With [a snapshot](../catalog-snapshots.md) it forgets none. The mirror is unchanged, so the case remains after `--abandon-edits`, which now takes more than f failures or a cluster with no snapshot yet.

**Test.** `so_it_does_from_such_a_snapshot_of_versions` compares every version and marker after a rebuild with no backup.
