# A mirror records where its edits came from

**The problem.** Three rounds of independent tests each found the mirror undoing work, and the last found eight ways in an hour ([r3-clients-1](bugs/r3-clients-1.md), [2](bugs/r3-clients-2.md), [4](bugs/r3-clients-4.md), [5](bugs/r3-clients-5.md), [9](bugs/r3-clients-9.md), [10](bugs/r3-clients-10.md), [13](bugs/r3-clients-13.md), [18](bugs/r3-clients-18.md)).
[Its checks](mirror-conflicts.md) inferred who had written a version from tokens' names, equal bytes and two sites' clocks. Its own writes then passed for editors' work, and the reverse.

**The rule.** An edit at the copy gives way only to a site that has had it.

## What is stored

| where | what | so that |
| --- | --- | --- |
| a version or a marker that a mirror writes | the original's ID, and its cluster | a version is the same thing at every site, though its local ID differs |
| a version's tags | an ID for the edit that set them | a return to earlier tags is a new edit |
| an event | the lineage of the version that it displaced | "the original has had this" outlasts the version. The proof is as young as the overwrite |
| a mirror's event | its source, and how far it had read that one's events | a removal, which leaves no version, can be known to have been carried over |
| a bucket's setting | an ID, whether a mirror wrote it, and the last shared value that it was edited from | a three-way merge |

Versions, markers and settings carry theirs in rows that snapshots already have, and in the outcomes that a rebuild replays. There is no new table. A mirror names its edit in one header, which 0.3.0 ignores.
[`conflicts.rs`](../crates/shardtide/src/mirror/conflicts.rs) decides for keys, and [`settings.rs`](../crates/protocol/src/mirrored/settings.rs) for settings. Neither does I/O. The file of tokens has gone.

## Options

Only the last was built. The others were judged by histories worked through on paper.

| option | what is wrong with it |
| --- | --- |
| a version vector for each key, in a table | Every editor's write must read and raise it, and deleted keys keep a row for ever. Each of 40 million copies from 0.3.0 has none, so it needs the rule by dates anyway. It would know of a deletion after 400 days, which the chosen one doesn't |
| the original's version IDs at the copy | Versions sort by ID, so a master that is copied late lies under an editor's draft. A writer could also reach a locked version |
| mark only the mirror's events | Events expire, and no snapshot has them. An old master could never be replaced |
| a digest of the last value that was mirrored | An editor who goes back to that value is taken for the mirror |
| **the original's ID beside the local one** | Chosen |

## Choices within it

- **Having sent an object is no proof that the original still knows of it,** since a restore may have taken it. So an overwrite still needs the original's event.
- **A copy from 0.3.0 is known by its bytes and its date,** which that mirror kept to the millisecond. No editor's put has that date. An undelete may, and says so. So nothing is copied or marked again at the upgrade.
- **Equal values from different edits are adopted.** A copy that rclone filled would otherwise be "in step", and then conflict at every overwrite. The mirror tags it with the tags that it has, and names the original. To put it again would add a version.
- **A deletion at one site and a save at the other conflict,** whichever came last. 0.3.0 copied the save. To let the later win takes two clocks, and to let the save win brings a file back that was taken down.
- **The way back leaves out old versions that came from the first site** and that it has since lost. Otherwise one pruned version would make every later edit of its key a conflict. The newest is reported, and never left out in silence.
- **A rule's "disabled" is passed on only if an admin made it.** The setting's source lists those rules. Whether a rule is enabled is otherwise each site's own affair.
- **A default retention never gets weaker unasked,** or whoever has broken into the first site could unlock the second's new versions.

**A wrong guess.** The copy's log of a key was first to be cleared by the mirror's next write. The way back would then have forgotten a pruned version, and added it at its second run.

## Tests

`BothSites`, in [mirror_histories.py](../crates/shardtide/tests/s3/mirror_histories.py), gives each key a random history at two sites, with runs in both directions that are cut off between steps. Its model knows only what each site has shown. It fails on 0.3.0 with each kind of versioning.

Its first 120 histories found two mistakes in the first build:

- An editor saved a version and deleted the key. Only that version was checked, which the original had never had, so an older one was put back on top. Now every object that the marker hides is checked.
- Tags that both sites had set to one value kept a version from being removed. Equal tags now go with their version, whichever edits set them.

## Cost

- An event that displaces a version grows by about 45 bytes, and a mirrored version by about 70. A bucket's settings take four more rows to read, in the same round trip.
- A run that has something to change reads the copy's events once, where it read back only to the version's date. A follower that resumes with no failed key reads a day's.
- An overwrite takes about 200 bytes of the mirror's memory while it is looked up, where it took 24.
- Until both sites have finished the upgrade, a marker that the original removes, a second change of tags and a changed setting are conflicts. 0.3.0 passed those on by its tokens' names.
- A copy that is over 400 days old takes a missing version that is as old only with `--overwrite`.

## Left

- With versioning at the copy, [11 of 680 further histories](bugs/mirror-leftovers.md) still go wrong.
- An event from before version 14 names only bytes, so it is still compared with a version's date. An editor's save of the same bytes passes for the original's, if the original replaced those afterwards and before its upgrade.
- Any writer can send the header, and so give a version up to the mirror. It could as well delete that version.
- A setting that was removed before version 14 looks like one that was never made, so the way back can bring it back once.
- The way back enables versioning at a first site that lacks it, if the second has it and the token is an admin's.
- A setting has no date. An original that is restored to an older one passes that on.
