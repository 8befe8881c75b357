# aside-2: a hard disk that is three quarters full, and whose slice files have all rotted beside a sound index, fills up and never heals

**Found by** an independent test of the fixes to the store. No data is lost, but the node counts against f.

**Cause.** The slivers are doubted, and nothing is set aside, so every file gets its replacements at once, and none is finished and compacted.

**Open.** No fix has been tried. Have `part_that_fits` count files that have doubts too.

**Test.** `scripts/repros aside-2`, which is expected to show it.
