# What a mirror may undo at the copy

**Superseded** by [mirror-provenance](mirror-provenance.md). This is how 0.3.0 decided.

**The problem.** The mirror made the copy equal to the original, whatever the copy had ([mirror-back](bugs/mirror-back.md)). After a switch of sites that puts old drafts over the editors' masters.
The same code put old values over newer ones after a restore of the original, deleted again what had been undeleted at the copy, and reset tags.

## Options

| rule: a value at the copy may go if | what is wrong with it |
| --- | --- |
| the copy's events say that the mirror's token wrote it | A renewed token fails every key. So does the way back, since editors wrote everything at the first site. Events expire, so an old master could never be replaced. And the mirror did write the newer value that a restored original has lost |
| it is older than the original's | An editor's master would go as soon as the first site saved anything later |
| it has a mark that only mirrors set | A new stored field, which no existing copy has. It fails the way back and the restore too |
| a file on the mirror's machine says that it copied it | A row for each of 40 million keys, and runs on two machines disagree |
| **the original still has it, or has moved on from it since it was written** | Chosen. It is git's fast-forward |

The proof of an overwrite is the original's own event for it, which names the bytes that it replaced. That event is as young as the overwrite, so it doesn't matter how old the value is, or who wrote it. Missing evidence fails the key.

## What the first form got wrong

- **Bytes are not enough.** An editor may go back to bytes that the original once had, or undelete them. So the event must be later than the copy's version.
- **The version's date won't do for that.** An undelete keeps the old date, and a version that is uncovered gets one up to a second too late. The time in the version's ID is when it was really written.
- **A mirror can write late,** after the original has moved on, and two sites' clocks differ. Only then are the copy's events asked who wrote it. The names of a machine's earlier tokens are kept in a file.
- **An upload that is saved under a later one replaces nothing,** so no event displaced it. A mirror that stopped just after adding it then took it for an editor's, and left it current. An independent test found that. Its `earlier_put` now counts as its displacement.
- **A mirror's large upload said when it had begun,** and so passed an editor's upload that was under way at the copy, though its bytes were older. The same test found that. It now gives no exact time, and the editor is refused as before.
- **Tags have no content ID,** so their events don't say what they replaced. Tags that would be lost must have been set by a mirror, and the original must have an event that explains the difference. By time alone, a mirror's own late write looked like an editor's.

## Cost

A cluster has no index of events by key, so one question reads the bucket's events. [`past.rs`](../crates/shardtide/src/mirror/past.rs) reads them once for all keys: the last minute, and then 16 times as far back each time, until it has its answer or has passed the version's writing.
A new key costs nothing, and an overwrite at most one request once its event has been reached. A run that replaces a tag of an old object reads the copy's events back to that object, once. Memory is about 24 bytes for each overwrite in that time, and is freed when the copy is in step.

## Left

- A key that fails holds up any other whose old bytes the original has only under that key, as any failure does. The run then exits with 75.
- A deletion at the copy was undone, since that loses no bytes. It [no longer is](bugs/mirror-undeletes.md).
- An editor's new metadata or tags for the same bytes go if the original later replaces those bytes.
- An editor who uses the mirror's token, and saves bytes that the original's key once had, is taken for a late mirror.
- So is an editor who saves such bytes within the sites' difference of clocks after the original replaced them.
