# `fsck` as a job, and when a blob was last checked

**The problem.** `fsck` was one HTTP request. A gateway had every node read its whole disk, sent each volume's live set to 1,000 nodes, and
kept the damaged blobs in memory. At 40 PB that is a request of two days that any restart ends, and 400 GB of live sets. It named neither
blob nor node. And nothing could say when a master had last been read, which an archive has to report.

The figures here are arithmetic, for 45 million blobs on 4,000 disks of 16 TB: 64 volumes, and 64,000 slices of 1 TB. Each week 8% of the slices move.

## When was a blob last checked?

| option | why not, or what it costs |
| --- | --- |
| a date on each blob, written when it has been scrubbed | a blob's slivers are on 1,000 to 4,000 disks, which reach it weeks apart. Somebody would have to count 100 billion reports a pass |
| a coordinator leads all the nodes through a volume in step, and dates each range of extents | a range counts only if all 1,000 holders have it at that moment. In a change, four days of seven, some never do |
| each node reports the start of its last whole pass | 320 nodes a week are new and have had none, so no blob would ever count as checked. Counting a sliver's arrival as a check would cure that, but a rebuilt one has never been read |
| **a record for each slice, in the ledger** | 64,000 rows, and 13 writes a second |

A slice's record says: *every sliver that was live at this commit number has since been read and found sound.* That is a fact about the past, so it
stays true when the slice moves or its holder dies. A blob was last checked at the oldest such point among the slices of its volumes, if that is after it was
certified. One indexed read of 1,000 rows answers for a volume.

- **The oldest slice goes first,** and a new holder reads the ages of its slices from the ledger. So a move costs a slice little of its place in the queue.
- **A flaw counts.** A pass that finds a sliver missing or rotten tries it again at its end, days later, when it has been healed. If it still fails, the record stays
  as it was. So one lost stripe stops the dates of its whole volume until it is uploaded again or deleted. We chose that over a list of exceptions in each record.
- **The record also has the pass's place,** saved every five minutes. So the scrub resumes after a restart, and the store keeps nothing for it. The price is that a node that
  can't reach the ledger stops scrubbing.
- **Commit numbers decide, and dates are only shown.** Both dates come from a coordinator's clock, never from a node's.

A date for each extent, from the pass's place, would gain nothing: of 1,000 nodes that scrub independently, one is always nearly a whole round behind.

## The job

| option | why not, or what it costs |
| --- | --- |
| go through the blobs, and read each | a seek for each extent on each disk. At 140 KB a piece that is about 10 MB/s, or 18 days |
| go through each volume's extents, and trace damage back to blobs | a blob has several extents, so counting blobs takes a set of them. One dead node degrades 11 million or more |
| **hurry the routine scrub, then go through the blobs and ask what is lacking** | two stages; the second is 45,000 pages of 4,000 small calls |

The second stage meets each blob once, so its counts are exact, and its place is one ID. A bucket or a list of blobs needs only that stage, with
the nodes reading what they are asked about. Those blobs get a date of their own, which is the only write for each blob, and an operator has asked for it.

The job is a row. A coordinator claims it for four seconds at a time, and saves each page's findings together with its place. Nodes are told nothing that they
must remember: they hurry for 15 s after each call, so a cancelled job needs no message. While editors use a disk, the hurried scrub rests for as long as each read took.

Every unreadable blob is listed, but only 100,000 degraded ones, and a count for each node. A full list after one node's death would be over a gigabyte of rows that all say the same.

**A node that doesn't answer** is waited for as long as any other is still reading, and then for an eighth of the job's age, up to dead-after. A fixed wait would either
slow a small cluster's `fsck` by seconds, or let a reboot spoil one of three days.

If over f shards are silent, [it waits longer](bugs/leads-2.md).

**The scrub only saves time.** The job used to take a node's word from memory once it believed the scrub done, and three bugs were ways to that belief. Now the node
[reads whatever no pass has verified](bugs/slivers-5.md) when it is asked.

**Running the command again starts a new job.** Joining one that is running would save days, but its answer could be about the disks as they were days ago. `--resume` joins it on purpose.

## What was wrong at first

Scrubbing a slice at a time made a small cluster's `fsck` slower: 1.25 s against 0.5 s, for 300 MB on 20 nodes. On flash a node's 50 slivers of a stripe lie side by side in its log, and each
had become a read of its own. Now the slices of one volume share a pass there.

The first test demanded that a blob's date stay the same once one node had rotted. It moved by 4 ms, rightly: another node had been the oldest, and had been read again.
What must hold is that the date stays before the rot.

## Limits in release 0.2

Every node reads back its slices in each change, and otherwise scrubs them all the time, with a twentieth of the repair rate, and a tenth of the disk's time at most. With more than one read-back turn, the scrub runs only once no change has finished for two weeks. It repairs what it finds. `fsck` has that done now:

It is a background job, which goes on if the command, a gateway, a coordinator or a node is stopped. `--detach` doesn't wait, `--jobs` shows each job's
progress, `--resume 7` waits again, and `--cancel 7` stops it. Running `fsck` again starts another. Eight can run at once, and the last 32 are remembered.

- It reads as fast as the disks go, but takes at most half the time of one that editors are using. Allow two or three days for disks of 16 TB.
- A bucket or a list of blobs costs a seek for each extent. For more than about a tenth of the archive, checking everything is quicker.
- In a change, every blob whose new holder is still fetching it counts as degraded. So does every blob on a node that doesn't answer.
- A job with a node that could not be checked fails, even if that only keeps an old copy. `--nodes` covers what a leaver has yet to hand over.
- While no node answers the job waits, and says so. Once over f shards fall silent it waits for as long again as it has run, up to an hour.
- All unreadable blobs are listed, and the first 100,000 degraded ones. The counts, also for each node, are exact. Blobs that are newer than the job are left out.

**Fixity.** `shardtide stat ID` shows when a blob was certified, and since when every sliver of it has been read from a disk and verified. The routine
scrub advances that date, so it needs no `fsck`. `shardtide fixity s3://BUCKET/PREFIX > fixity.csv` gives both for each object:

```text
key,id,size,certified,last_checked
"2026/reel 1.mov",5e2f…,912345678,2026-03-02T09:14:07.211Z,2026-11-20T01:30:55.004Z
```

A blob that is [known to be lost](../docs/operating.md#a-lost-blob) has `LOST` for its `last_checked`, and `stat` says so too. Keys are given as they are. Import that column as text, or a spreadsheet may take one that begins with `=` for a formula.

Expect `last_checked` to be a little over one round of the scrub old, and empty until a blob has lived through one. With K read-back turns it is the start of the K-th last finished change. While any stripe of a volume is lost, the
scrub dates none of that volume's blobs; `fsck` of a bucket or of IDs still does. Over HTTP these are `/v1/fsck`, `/v1/blobs/ID/fixity` and `/v1/buckets/BUCKET/fixity`.
The last takes HTTP/1.1 for over 1,000 objects, also from a proxy, unless it is asked `?paged=true`, as the command does.

## Reports in release 0.3

- Unless it is of some nodes only, the job reads everything a second time, to check that each stripe's slivers fit together.
- `fixity` lists objects by key. Objects that have moved to an earlier key meanwhile come last. For a prefix with no objects, `fsck` and `fixity` exit with 3. A key that a spreadsheet could take for a formula, or that begins with `'`, gets a `'` in front. So drop one leading `'` for the exact key, or use `--json`.
- A restart resets the clock of `ShardtideScrubOverdue`.
