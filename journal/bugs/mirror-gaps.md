# mirror-gaps: `mirror --follow` misses what happens to the copy

**Found by** the mirror's design, which noted it.

**How it showed.** A key that was deleted or overwritten at the copy stayed so, with a small lag.

**Cause.** Only the original's events were followed.

**Fix.** The copy's events are followed too, and its listing is searched for lost objects. The lag now goes by a clock that can't be set, and is not taken over from an earlier process. A value that is replaced unseen, with no versioning, is no longer the original's, and is still not copied.

**Test.** `mirror_safety::in_step_is_true`.

**Cost.** A second poll each second, and a page of the copy's listing every 10 s.
