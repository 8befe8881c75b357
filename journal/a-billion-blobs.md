# `fsck`, `fixity` and `events` with a billion blobs

## The problem

An independent test multiplied a ledger's rows to 4 million names. `fsck` went through 1,200 to 3,800 blobs a second and `fixity` 950 to 2,400, which is up to ten days for a billion.
A folder's `events` took 6 s, since it searched its whole bucket: six minutes for 230 million.

## Blobs are read a hundred at a time

Both looked each blob up by itself, in two statements. Now [one statement](../crates/ledger/src/fixity.rs) gives a hundred blobs' own rows, which say what volumes they are in. That is all that `fixity` needs.
`fsck` then reads the stripes of only those that it will check, so a job for one disk reads none of other volumes.

| statements for a page of 1,000 | before | now |
| --- | --- | --- |
| `fixity` | 2,000 | 10 |
| `fsck` | 2,000 | 20 |
| and for those that it finds damaged, at most | 2,000 | 10 |

With 200,000 names on PostgreSQL, all cached, `fixity` took 11.4 s where it had taken 62.6, and `fsck` 10.8 s where it had taken 49.2. Those are single runs of lightly optimised builds on a busy machine, and the processor times were the same to within a tenth.
At 18,000 a second a billion take 15 hours. A ledger that large is not all cached, and that has not been timed.

A statement has 3 s, and each blob may take a few reads of the disk. That is why it is not a thousand.

## An index of folders

| option | |
| --- | --- |
| an index on the events' paths | A migration that runs beside older coordinators may only add tables. And a large folder's pages would each sort all its events |
| a table with a row for each event and folder, written with the event | Up to six more rows under the lock for every upload, and nothing for the 400 days before the upgrade |
| **a table of which folders have events in each stretch of 4,096** | [Made in the background](../crates/ledger/src/event_folders.rs), from the first event on. A search skips to its folder's next stretch, and looks at all that follows the last |

It is only a cache. A rebuild may bring back events within a stretch, so it empties the table. A prefix goes by the folder that it is in, down to six levels. So a bucket with no folders gains nothing.

In its test three events among 130,000 took seven pages, and take two. The pages now go by the stretches that the folder is in, and not by the bucket.

## The scan's scratch tables

That test put them at 810 GB for 40 PB, which didn't fit the 1 TB that the manual then asked for. It now asks for 3 TB, for the backups' sake, and says what a scan takes. They have not been made smaller:
a row for each stripe is mostly its root and two indexes, and since [catching up](catching-up.md) only a ledger with no usable backup needs them.
