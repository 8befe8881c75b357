# sites-1: a held-up delete removes a restored master from the copy

**Found by** an independent test of the mirror.

**How it showed.** A master was deleted and undeleted while the link stalled with the delete in it. The copy lost the master afterwards, and the lag was under a second.

**Cause.** A late call is refused only after a later edit. The mirror found the key in step, and so made none.

**Fix.** A key that may have gone back gets a [fence](../mirror-safety.md), which also stops a dead mirror's calls. A follower looks at every key that the copy's events name, too.

**Test.** `mirror_safety::a_call_that_comes_late_undoes_nothing`, and the random histories.

**Cost.** A transaction at the copy for each key with a recent event, other than a put, that needs no edit.
