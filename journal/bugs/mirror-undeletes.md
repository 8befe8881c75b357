# mirror-undeletes: a mirror undid a deletion, or the removal of a tag, at the second site

**Fixed. Found by** a reading of [what a mirror may undo](../mirror-conflicts.md), which had left it as a choice.

**How it showed.** An editor deletes a file at the second site, or removes a version, a delete marker or a tag. The next run puts it back, and exits with 0.

**Cause.** The mirror checked only what a step displaces. A step that adds displaces nothing.

**Fix.** Before it adds a version, it looks in the copy's events for the last time that the key lost those bytes, or a marker. If that is after the original saved the version, the key fails, and `--overwrite` copies it.
A step that only adds tags now takes the same check as one that replaces them, once anybody has tagged that version at the copy.

A mirror's own deletion can come late, after the original has been undeleted, and must be mended. So a deletion passes if it has a mirror's token **and** the original has once lost those bytes too. The token alone would have let through an editor who shares it.

| option | why not |
| --- | --- |
| ask the copy for the key's hidden versions | It forgets them after the grace period, so a follower would undo the deletion a week later |
| go by the key's last event | A mirror that was stopped between a marker and the next version would look like an editor, once it had a new token |

**Cost.** A new key takes a look at the copy's events, but all the keys that wait share one request. The first old version that is missing has them read back to the copy's creation, once.
A copy no longer mends an accidental deletion by itself: the key fails, and the alert on the mirror's lag goes off.
To mirror back a key that a rebuild has forgotten takes `--overwrite`, if a version with its bytes had been removed there.

**What that left.** Events last 400 days, so an older deletion was undone. Somebody who shared the mirror's token passed for it, two sites' clocks were compared, and a put of the same bytes with fewer tags was not seen as the removal of a tag.

**The second fix.** [The mirror records where its edits came from](../mirror-provenance.md), so tokens and clocks no longer count. A missing version that is older than the copy's events is reported. No test ages a copy by 400 days.

**Tests.** `nor_is_a_deletion_at_the_copy`, and `test_so_does_the_removal_of_one`. The test that a follower mends a deletion has a second mirror make it, from a stale listing. It had used the mirror's token, which is now an editor's like any other. `no_edit_at_either_site_is_undone_*` use one token for everything, with clocks ten minutes apart.
