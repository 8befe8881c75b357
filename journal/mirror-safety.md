# A copy is never the worse for its original

**The problem.** Independent tests made the [mirror](mirror.md) lose data at the second site in five ways: [sites-1](bugs/sites-1.md), [2](bugs/sites-2.md), [3](bugs/sites-3.md), [4](bugs/sites-4.md) and [moving-1](bugs/moving-1.md).
Each key was planned alone, from any event that had ever named its bytes, and a step was not tied to what had been read. Either site may still run 0.2.0, so the fixes use its API, but for one header that it ignores.

The rejected options were judged by their failures. None was built or timed.

| question | chosen | rejected |
| --- | --- | --- |
| how a step is made conditional | the copy's `Shardtide-Since` is taken before either side is read, and an overtaken step is planned anew | a condition on the copy's version, which 0.2.0 lacks. A lock between mirrors, which a paused one outlives |
| a call that is held up, when the original goes back and nothing needs editing | a *fence*: an edit that changes nothing, but overtakes older calls. It is made for a key with an event of the last hour other than a put | remembering unanswered calls, which dies with the process. Only following the copy's events, which mends afterwards, and not for timed runs |
| renames | before a name is taken, the original is asked for the blob's names, and one of those must have it at the copy, after a fence | all copies before all deletions, which does nothing if a copy fails or is on another page |
| swaps in a copy with no versioning | one value gets a spare key, which is then removed by the same rule | a hold, which is no name, and which a killed mirror would leave for ever. Going ahead if the original's bytes are sound, which leaves two lost values waiting for each other |
| deletions after a rebuild | an older event counts only if the key's events made every version that they mention | cancelling events that later ones undo. That misses the pruning of an old duplicate, which has one event. Telling versions apart by date, which the copy raises and an undelete keeps |
| when the rebuild was | when this machine first saw it, in a file | asking the cluster, which keeps only a commit number |
| a removal that would uncover an older version | the key gets a marker first, unless that version is older than the bucket or its rebuild | reading the key's whole history, which scans the bucket's events, and ends at 400 days |
| a date or an ETag that differs | the newest versions are added again if that would be truer, and the rest is reported | matching by them outright. A copy's dates can't go back, so every run would add a version |

**Wrong guesses.** At first only a set in memory kept two keys from each relying on the other's name. That knew nothing of a second mirror, or of a held-up call, so the fence took its place. Two keys then fenced each other in step until both gave up, as the random histories showed, so a conflict is followed by a random pause that doubles.
And a stamp didn't cover two kinds of call: a removal by ID, and the making of a spare key, which the random histories left behind. Both now carry `Shardtide-Unless-Edited`.

**What it costs.** A rename takes a fence and two more reads. Each compared key shares a stamp, which is a transaction at the copy. A key that changes is read twice more: once to check, and once for the copy's own event. Each overwrite or removal asks the original for the blob's names, and each deletion for its generation.
A follower polls two feeds. A rebuilt original's events are read up to twice more at each start with `--delete`. The checkpoint has a new form, so the first start compares every key.

**What is left.**
- A blob's references show 100 names. If none of those is under the prefix, the name goes once the original is found to be able to read the bytes.
- A key's events look complete if a forgotten version lay under a forgotten marker. If the same bytes are then put and removed, the copy loses that old version too.
- A copy that runs 0.2.0 can't fence the removal of a version by its ID, or the making of a spare key. A follower mends that at once, and a timed mirror at its next run.

**Tests.** `mirror_safety::`, with six seeded random histories, and the plan's check on all short histories with locks and dates.
