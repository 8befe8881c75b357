# moving-11: one false ETag keeps the mirror out of step for good

**Found by** an independent test of the mirror.

**How it showed.** The copy refused a version with a [false ETag](moving-4.md) at every run, and never got the key's later ones.

**Cause.** A key's plan stopped at its first failure. Three keys in a row that got 503 also stopped a whole round.

**Fix.** Such a version is copied without its ETag, and reported. One that is refused for good is skipped, and fails its key. A round stops only if a site doesn't answer for the bucket.

**Test.** `mirror_safety::in_step_is_true`.

**Cost.** A refused request at each comparison of that key.
