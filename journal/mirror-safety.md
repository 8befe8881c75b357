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

## The mirror in release 0.3

- Without `--delete`, a copy that is "in step" may also have what the original has deleted. The second site checks each object against its content ID.
- With `--follow` it goes on by both buckets' [events](../docs/events.md), and waits through any outage of either cluster. Run it as a service. Other runs may overlap with it.
- It keeps its place in `$XDG_STATE_HOME/shardtide/mirror`. Without that, or after a rebuild of either ledger, it compares every key again.
- A lifecycle rule at the copy may remove a version before the original does. What its rule removes first is not sent again within its grace period, or for a delete marker within two days. That key fails until the original has removed it too.
- A key's dates at the copy can't go back, or lie in its future, and it takes an ETag only if the bytes give it. So it reads back each object of over 24 MB that came through S3, and gives its own ETag to one whose parts' sizes the original doesn't know. Such a key is named on standard error. The run exits with 0, but doesn't say "in step", and `--json` has `"exact": false`. The [later date](../docs/versioning.md#where-it-differs-from-s3) that a key gets when its current version is removed is such a case, if the copy never had that version.
- A version that the copy has locked stays, until a run without `--follow` finds its lock ended.
- Unless the original has versioning, a value that is replaced before the mirror looks is never copied.
- The copy keeps a name for all bytes that the original still names under the prefix: an old name goes only once a new one is there. If keys swap values, one waits for a moment under `PREFIX.shardtide-mirror/`. Bytes that have left the prefix stay too, under their key or there, if the original has lost them, and that key fails. A scoped token can't tell which those are, so it keeps all while the first site may have any loss.
- Objects can be lost at either site. One that the original has lost is named from the copy's own bytes, if it has them. Otherwise its key fails, and holds up no other. One that the copy has lost is sent again: `--follow` searches 1,000 current objects for those every 10 s, and a run without it all versions.
- `--metrics IP:PORT` serves `shardtide_mirror_lag_seconds`: the copy has all that the original had that long ago. It is infinite until this process has found such a time. `ShardtideMirrorBehind` goes by it. `shardtide_mirror_failed_keys` counts the keys that wait for a retry, and the log names them.
- After a rebuild of the first site's ledger, `--delete` can't always tell a removed version from a forgotten one. It keeps those that went before it first saw the rebuilt ledger, unless the key's whole history is in the events. If one is current at the copy, the key fails: mirror it back, or delete it there. That first sight is noted in `$XDG_STATE_HOME` too, so keep that folder between timed runs.
- `mirror s3://` replaces a bucket's tags, CORS rules and lifecycle rules, and sets the default retention only if the copy has none.
- Of tokens and groups, not all follow. What would run the copy, or has the name of one of its own, is left out, and so are such a group's members. The issuer can name any of the copy's groups, so call none there by a name that it gives.
- A token may be cut back at both sites. It no longer follows, and the mirror names it. If it has a right there that the first site's lacks, it loses them all: give it a new token, or let the person sign in again. A group that the copy has cut back takes no new members.
- The mirror replaces, covers or removes a value at the copy only if the original still has that value, or its events show that it has since moved on from it. So what an editor saves, undeletes or tags at the second site stays, and so does a value that the original has lost in a restore.
- Metadata and tags go with their bytes. Once the original replaces or deletes those, the copy does too, whoever has changed its metadata or tags before.
- Give the mirror a token of its own. A new one needs nothing more, if `$XDG_STATE_HOME` is kept. Otherwise a key whose tags the old token had changed fails at their next change.
- Events last 400 days. An overwrite that has waited for longer needs `--overwrite`.
