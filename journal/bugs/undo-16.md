# undo-16: a date passes for another value after the current version is removed

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A cache got 304 for the withdrawn file, and a resumed download joined two files.

**Cause.** The older version became current with no note of that.

**Fix.** It now records when it came back, and the latest date that its key had shown. A version also learns if its successor shares its date.

That first fix let `Last-Modified` go back, which promise 20 forbids too: a tool that fetches only what is newer kept the withdrawn file. The key now shows the second after the removed version's date, or the time of the removal if that is sooner.
The removed version's very date would hide the change from tools that compare dates and sizes. The time of the removal would differ in a mirror, and raise the dates of versions that it copies later.

**Test.** `test_a_removed_versions_date_does_not_pass_for_the_one_that_comes_back`.

**Cost.** In a versioned bucket, a second put within one second reads and writes one more row. Unlike in S3, such a key's date is not its current version's own, and a condition on that older date no longer passes. All this holds from `upgrade --finish` on.
