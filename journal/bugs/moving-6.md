# moving-6: `mirror --follow --delete` brings back an overwritten draft

**Found by** an independent test of the mirror.

**How it showed.** Only the copy had versioning, and a key was deleted as version `null`. The copy lost the master's version, and served the draft.

**Cause.** The follower had forgotten the event of the draft's overwrite.

**Fix.** Without versioning at the original, such a removal is a plain delete. With it, a removal that would uncover a value of an empty key comes after a marker.

**Test.** `mirror_safety::only_what_has_been_deleted_goes`.

**Cost.** None.
