# `undelete` goes by what a key showed

**The problem.** A hidden version had one removal, the last, and `undelete` ranked versions by their IDs. With versioning neither says what the key showed: a version can be removed while it is noncurrent,
or be current several times. Independent tests found seven wrong choices that came of it, such as [undo-2](bugs/undo-2.md). Nothing marked an undelete's own work either ([undo-6](bugs/undo-6.md)).

## Where the history is kept

A *spell* is a time for which one version was current. None of these options was timed.

| option | why, or why not |
| --- | --- |
| a flag for "was noncurrent" on the one removal | a pruning still erases who covered the version, and a second spell the first |
| a table of spells | a migration, a second row for each overwrite, and a second expiry |
| the events | they have no index by key, and the grace may outlast them |
| read the row, add a spell, write it | a third round trip for an overwrite, since the version's ID is known only after the first |
| **put each removal in front of the row's others, in the upsert** | chosen. It takes no read and no table, and 0.2.0 reads the first as it always did |

A row keeps 8 KiB of them, or covering and uncovering one version would cost the square. A token could use that to bury a master under its own spells, so the oldest that is left counts as begun by the version's writer.

A replay meets later state than the edit did. So the outcome says which version it prunes, and which spell it ends and begins. Spells are ordered by IDs that follow each other within a key, and not by dates.

## A second run

| option | why, or why not |
| --- | --- |
| leave all of an undelete's work alone | after a plain `undelete` has brought back garbage, `--since` must still work |
| remember which spell it restored, and only go further back | a window that has slid past a key's creation chooses an *earlier* draft |
| **remember from when it undid edits** | chosen. Only a window that begins earlier does more |

A client can forge that mark, so with `--by` it never protects the token's work against another's value.

## A purge or a withdrawal

One token removes a key's newest version, and then the one under it. [Nothing tells](bugs/back-1.md) which it wants back.

| option | why, or why not |
| --- | --- |
| the newest, as in 0.2.0 | brings back a withdrawn upload |
| the last that was shown | built: after `rclone purge`, 18 of 20 keys got a draft |
| the newest if the removals are within a minute, else the last | built: wrong both ways, with exit 0 |
| always leave the key alone | never wrong, but after a purge plain `undelete` would bring back next to nothing, where 0.2.0 brings back every master |
| bring all of them back as versions | one is still on top, and a suspended bucket can't hold them |
| **always list them and exit with 1, and restore the newest only in an evident purge** | chosen. A minute still parts `restore` from `keep`, but no longer one version from another. An upload that was withdrawn in the minute before a purge comes back, with the master listed under it |

## What was wrong at first

- One request that removes every version, the newest first, "showed" each older one, and the last was the oldest draft. A spell that begins and ends in one request now doesn't count.
- That missed a purge in many requests, as rclone makes ([back-1](bugs/back-1.md)).
- Rows with one key that share a statement replace each other, which would have dropped a removal. A version that stays gets a statement of its own.
- The first ranking still put a value that the token had rewritten unchanged below an older one. That is [undo-5](bugs/undo-5.md), which the property test caught at seed 17.

## Dates in a listing of versions

Raising a new version's date to that of the marker under it would break a mirror's dates, and a tie still reads as deleted in rclone. So the marker's listed date gives way, to a millisecond before the version above it.
Three edits within one second still tie, as in S3.

## The rules in release 0.3

- A line says `keep` for `--no-overwrite`, for another token's work than that of `--by`, for an earlier undelete's work, for doubt about which version is wanted, or for a hidden version that is lost. If the key has no object, a lost version's name comes back.
- What an undelete has brought back is replaced only by `--undo`, by a `--since` that reaches further back or is the very date until which a version was current, or by `--by` with that undelete's token.
- `--since` has a limit. It is refused if the grace of anything that was done to the bucket since then is over. A rebuild or a longer grace brings back nothing that has been forgotten.
- `--by` chooses the last that the token removed, even by an undelete, and did not write or uncover, or if they are all its own, the last.
- An object comes back with its tags. It keeps its date, unless the key has other versions, or has had other bytes since.
- Removing the current version by its ID is an edit like any other. One request that removes several of a key's versions is one edit.
- Removing a noncurrent version, by its ID or by a rule, changes no `GET`. The command counts those.
- In a suspended bucket, what comes back gets an ID of its own if it would otherwise replace a noncurrent `null` version.
- A cluster below [version 12](../docs/upgrading.md) didn't record whether a removed version was current, or what is an undelete's work. So a removal from before its upgrade may get `keep`.
- After a purge, the line is `restore`, with the newest version, if the token emptied the key within a minute, and another key under the prefix within a minute of that. Otherwise it is `keep`.
- The alert fires for an hour, by `shardtide_recent_deletions`.
- An upgrade gives a cluster that has none a week, or its grace if that is shorter. A coordinator's `--least-grace` takes the place of that week. Changing it needs the nodes, as changing the grace does.
- Hidden versions stop no bucket from being deleted, or made again. Once another bucket has had the name, only an `admin` token reaches those of the earlier one. Nor does a scoped token reach a bucket that was deleted before the token was made.
- The grace period stands still while no gateway runs, or over f shards of any volume have failed or are out of every gateway's reach. It runs again once you have replaced their nodes. To keep a lost version's blob beyond that, run `shardtide restore ID`.
- If nearly every disk is full to the last byte, `undelete` may exit with 75 though it has taken effect. Run it until it says that nothing is left, and once more when there is room.
- A blob that has no name is brought back by its ID, with `shardtide restore`. A scoped token can do that only if it dropped its hold itself, and the ledger hasn't been rebuilt since.
