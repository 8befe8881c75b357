# The cluster keeps a snapshot of its own catalog

The nodes had every blob, and 30 days of [edits](record-of-edits.md). Older names, locks, holds and tokens were only in the ledger and its backups, which by default are on the same three servers.
Losing those cost every master its name ([old-backup](bugs/old-backup.md)). Three other bugs came from having to take the backup as the base, whatever it was:
[upgrading-3](bugs/upgrading-3.md), [old-rows](bugs/old-rows.md) and [mirror-forgot](bugs/mirror-forgot.md).

## What a snapshot is

| option | |
| --- | --- |
| Never expire a row | 5 GB a month on each of 1,000 disks, and each new holder fetches it all. |
| Write the whole catalog into the record now and then | The same 1,000 copies of 15 GB. Coded it takes 1.4. |
| An ordinary blob, with a hold that no token can drop | The first design. Lookups, certificates, holds, copies, listings, `fixity`, `fsck` and the counts in `status` would each have to refuse it or leave it out, and so would each later call. A rebuild would refuse for want of an old one. |
| A list of outcomes | No outcome says when a grace began, that a blob has gone, or when it was certified. Applying each takes several statements. |
| **The tables' rows, in stripes that no blob owns** | Tokens name only blobs, so nothing has to refuse it. Nodes heal, scrub and hand on every live stripe, whoever owns it. |

A gateway reads pages of 1,000 rows, saves 16 MB as a *piece*, reads that back, and has the ledger record it with its stripes' roots. The row's signature so covers the bytes.
The ledger keeps the walk's place, and another gateway goes on after a minute's silence. Memory is three pieces, whatever the catalog's size.
After the last piece the nodes attest the ledger, and only then does a row say that the snapshot is taken. A stale copy can write pieces, and never that row.

## A walk with no lock

One long transaction would be exact, and slows every upload fourfold within minutes. So each page is of another time, and a rebuild replays every row since the walk began. A replay could already be repeated over a later state.
What it can't mend is a row that moves behind the walk, since no outcome has it.

| it moves | so |
| --- | --- |
| A put makes the current version noncurrent. | One statement reads both tables, in the order of the keys. A page never ends on a current version. |
| A removal makes a noncurrent version current. | "All of a key's versions in one statement" would do, but a key may have millions. A page that begins among them also reads the key's current one, and takes it as noncurrent if the walk has yet to reach it. The replay uncovers it again. |
| A version is hidden, or a blob's grace begins. | Those tables come later in the walk. |
| A failover undoes an edit that a page has shown. | No row has that edit, so a deletion would stand though the ledger has the name. Each page names a commit, and a piece is refused unless the ledger still has it. |
| A rebuild puts rows before the walk's start. | It ends the walk, and a new one is due at once. |

## The rebuild

It loads the snapshot into the tables, makes the nodes' rows from before it the ledger's own, and goes on as with a backup. Those rows bring 30 days of events, the settings and the retirements.
They also let it see that a stale copy's later put conflicts with a confirmed one from before the snapshot.

| the ledger has | the base |
| --- | --- |
| nothing | the newest snapshot |
| a backup that the record reaches | the backup, which has older events and every blob's stripes |
| a backup, and then a gap | the newest snapshot after the gap |
| a stale copy, with edits to take back | the newest snapshot, or an empty catalog if the record still has its first row |

Every piece is read once before anything is replaced, so a backup is never given up for a snapshot that can't be read. Nor is it for one whose ledger had lost edits that the backup hadn't.
An interrupted load goes on from its last piece. `take_back.rs` stays, for a cluster of version 12, and for one that has yet to take its first.

Rows expire only before the older of two snapshots, and never within 30 days, which a backup may need. If snapshots stop, the record grows, and `status` and an alert say so.

**The first is due after a day,** by the ledger's clock. Until then the record has every row.

## What was measured, and what went wrong

One run on a machine with a load of 240, with SQLite and five nodes: 300,000 objects with keys of 70 bytes and no metadata, each with a row in `blobs`, made 7 pieces, or about 370 bytes an object.
That took under 45 s, and the gateway's memory peaked at 200 MB. By arithmetic 40 million take 15 GB and under two hours, and a billion up to two days at that pace.
Its rebuild had not ended after 200 s. No node had those made-up blobs, and a rebuild asks about each missing blob by itself, which is the likely cause.
A second run left them out: the snapshot took under 8 s, and the whole rebuild from it 9 s.

Each of the walk's rules, the check of a piece's commit, the adoption of older rows and the rule for expiry was taken out in turn, and a test failed each time but one.
The test of a version that is uncovered behind the walk had passed without its rule: it had guessed that four pages come before the versions, where there are seven.

Two tables joined the catalog within the hour, `calls` and `takedowns`, and the snapshot had neither. A test now fails for a table that is in no list.

## What is left

- An upgraded cluster depends on its backups until its first snapshot is done.
- Events that are over 30 days old are only in backups.
- A snapshot has no stripes of blobs, so a rebuild from one scans every node.
- A document that a later release adds to the catalog has to be listed in `catalog_pages.rs`, and no test notices if it isn't.
- A stale copy that only [catches up](../docs/ledger.md) still takes its edits back, which is quick and can lose a marker. `ledger rebuild --scan` begins at the snapshot.
- Nothing was run above 300,000 objects, or at that size on PostgreSQL.
