# mirror-back: the mirror puts an old draft over the second site's master

**Fixed. Found by** an independent review of the known issues.

**How it shows.** An editor saves a master at the second site. The next `mirror` puts the first site's draft over it, and exits with 0. A follower does so by itself as soon as the first site is back. Without versioning the master is gone once the copy's grace has ended.

The same cause had `--delete` remove a file that had been undeleted at the copy, reset an editor's tags, and put an old value over a newer after a restore of the original.

**Cause.** A plan went only by how the two keys differ, and not by which had changed.

**Fix.** A value goes only if the original has it, or has moved on from it. Otherwise the key fails, and `--overwrite` is the way to insist. [The design](../mirror-conflicts.md) has the options, the cost and what is left.

**Tests.** [mirror_conflicts.py](../../crates/shardtide/tests/s3/mirror_conflicts.py), which `no_value_that_the_original_has_never_seen_is_undone` and `nor_are_such_tags` run. The random histories show that no mirror's own write is taken for a conflict.

**Two later finds,** mirror-passed-1 and 2, are in the design too. Their scripts are [the stopped mirror](../../tests/regression/mirror/a-mirror-that-stops-after-a-passed-version-leaves-it-current.py) and [the large draft](../../tests/regression/mirror/a-mirrors-large-draft-hides-the-master-that-is-being-uploaded.py).
