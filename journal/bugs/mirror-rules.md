# mirror-rules: with one lifecycle rule at both sites, `mirror` adds expired versions again

**Found by** an independent test of the fixes to the mirror, as a lead. **Fixed.**

**How it showed.** The copy's rule removed a draft before the original's did. The mirror added it again, so that it was current for a moment, and then every later version. Under a default retention those stay for years.

**Cause.** Versions can only be added at the end, and the plan couldn't tell one that had expired from one that was never copied.

**Fix.** Before it adds a noncurrent version to a key that the copy has, the mirror asks for that key's hidden versions there, and leaves out what a rule has removed. The copy's events say the same of delete markers. The key fails until the original has removed the version too, but doesn't count towards the 10,000 that stop a follower.

**Wrong at first.** Such a key only got a note, so a follower never came back to a master that a legal hold kept at the original, and showed no lag. And only a marker under all objects was spared.

**Test.** `mirror_safety::what_the_same_rule_removes_at_the_copy_first_is_not_added_again`.

**Cost.** One more request for a key that has gained several versions since the mirror last looked, and a search of two days' events for one that lacks an old marker. A rule that is sooner than the original's by more than the copy's grace period still has the old effect, as does an `add` token. The manual allows neither.
