# tries-7: one coordinator's wrong clock had plain S3 requests refused

**Found by** an independent check of the promises.

**How it showed.** With one of two coordinators' clocks wrong, a delete or a put got 503 as "held up or a retry" if a like one had been signed in the same second and had gone to the other coordinator.

**Cause.** The fix of [tries-3](tries-3.md) compared the two coordinators' own clocks.

**Fix.** The gateway says when the request came, by the middle one of its own clock, a coordinator's and the nodes'. Since [editor-8](editor-8.md) it is by the nodes' alone.

**Test.** `a_try_is_late_by_the_clusters_date_and_not_by_one_coordinators`.

**Cost.** A field in `Signed`.
