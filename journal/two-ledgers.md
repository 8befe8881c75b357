# Which copy of the ledger confirmed an edit

**Largely superseded** by [one-history](one-history.md). The merge that is described here now judges only what that leaves.

A stale copy of the ledger confirms nothing, but its rows reach the nodes, and a rebuild replayed all rows by their times. So a put that had frozen with the old machine replaced a master that was confirmed later ([backup-5](bugs/backup-5.md)).
A check before the commit can't prevent that, since a machine can freeze between any check and its commit. The rebuild has to know which edits were confirmed.

## Proof

| option | |
| --- | --- |
| Prefer the longer branch, or the one that the backup has | The shape shows nothing ([recovery-6g](bugs/recovery-6g.md), [restore-7](bugs/restore-7.md)). |
| Date a row by when its request came | It needs right clocks, and a stale removal still wins over a later change of tags. |
| Write an attestation, and let the next round carry it | It costs no wait. But the last edits before a loss have no proof, and after a failover those may be the only ones. |
| Attest only the first edit after a coordinator starts | A machine that is cloned with its memory starts nothing. |
| **Attest every edit that displaces anything, before it is answered** | Conditional edits already did. It takes no new call. |

None of the others was built. A hold is not attested, so an upload by ID costs what it did: a hold wins over any unproved dropping of it, since to keep one loses nothing.

An attestation covers a range of commits, and not all the rows before it. A waking coordinator may commit a stale put, and then attest an edit from before it froze. So each row now names its commit, and the last rebuild before it.
That took an upload's share of the record to 504 bytes, over its budget of 500. So a row that has only holds leaves its commit out, and is proved with the row that follows it.

## The merge

An edit gives way only if nothing attests it, **and** an attested edit of the same thing is [sure to have been made without knowing of it](../crates/recovery/src/branches.rs). Which is the earlier doesn't matter.

- Across a gap nothing is sure, and the rows go by time.
- A rebuilt ledger's first row follows only one branch, but that ledger had both. So its edits conflict only with rows that the rebuild didn't find.
- A branch may begin before the backup's last row. Then the backup's older rows are read as well.
- An unproved change of a lock stands as far as it makes the lock stronger. At first it also brought back a version whose removal was confirmed. In the random test that kept a deleted bucket from being emptied, and so gave Object Lock to the plain bucket that was made next.
- If the backup is of the stale copy, skipping is not enough, and the edit is [taken back](../crates/ledger/src/recovery/take_back.rs) from the hidden versions. No table keeps a removed delete marker, a version's earlier tags, or the settings of a bucket that was deleted and made again. Those stay as the stale copy left them, unless a confirmed edit sets them.
- An answer that tells how a key or a bucket stands is [recorded too](bugs/merge-3.md), though it changes nothing. Otherwise a stale deletion would conflict with no row.

To drop all the unproved rows of the losing branch would be simpler. But beyond f an attestation can be lost, and confirmed names that conflict with nothing would go with it.

## The same result twice

Replaying one history over its own result changes nothing. A merge is different: it keeps the stronger lock, and on a second run met locks from its own future ([backup-2](bugs/backup-2.md)).

| option | |
| --- | --- |
| Move the start of the replay forward | A later rebuild with more disks would miss their rows. |
| Make each rule of the merge repeatable | Each new rule would need the same care. |
| **Don't replay what the ledger has applied** | Its own edit of a key or a bucket is repeated only after an edit of that which it lacked. |

## Rows that are found late

One rebuild may miss an unconfirmed row, and a later one find it. Edits between the two didn't know of it, so it gives way to them. Edits after both may rest on it. At first a row was only "bypassed" or not, and only the nodes' pages showed which.
That missed a row that no node had ([porter-1](bugs/porter-1.md)), forgot one when its node was replaced ([porter-2](bugs/porter-2.md)), and let an edit defeat the row that it rested on ([porter-3](bugs/porter-3.md)).

| option | |
| --- | --- |
| Begin with the row's own history, and change nothing else | It mends the first two only while the pages last, and widens the third. |
| Record each skipped edit | It says nothing of those that were carried out, and a rebuild with more disks may have the proof that this one lacked. |
| Have every rebuild record the ends of all the branches that it has, as a merge does in git | Exact, but a rebuild reads nothing before its backup's last vouched row, and earlier releases recorded nothing. The pages would still be needed. |
| **Keep the pages as evidence, and have the rebuild that finds such rows record that** | The evidence is needed once. Each later rebuild judges again, from the same facts. |

None of the others was built. A row is [taken to be unknown](../crates/recovery/src/histories.rs) to every history before the one that is shown to have found it.

A rebuild by release 0.2.0 records nothing, so what it has found late is known only while its pages and an earlier one's last.

## Cost

Each S3 put, copy and deletion, and each change of a bucket, a token or retention, takes one more synced round to the nodes and two more transactions, shared under load, and adds a short row to the record.
A rebuild of a record that is not one history reads it up to six more times, from its own database.

## Tests

`after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served` draws every kind of outcome for two copies. It rebuilds from a backup, from the live copy and from the stale one, each once, twice, and killed after every page. CI runs 24 seeds, and `SHARDTIDE_TEST_SEEDS=N` runs the 24 below N.
Its nodes have made-up slivers, so `a_rebuild_lets_no_edit_of_a_stale_copy_displace_a_confirmed_one` does one such history on the grid, with real processes.

## An independent review

Each test that these fixes changed was read beside its earlier form. All are as strict as before.

| test | change | verdict |
| --- | --- | --- |
| five in the rebuild's edits.rs | They consent to lost edits. | No assertion has changed. They used to require a loss without consent, which was [backup-7](bugs/backup-7.md), and losses.rs now requires the refusal. |
| the rebuild's other tests | They consent to having no record. | `Consent::record` passes only the new refusal, and no gap. |
| `a_fork_brings_back_no_blob_that_the_backup_has_as_deleted` | It has a name as well as the hold, and must pass. | Stricter. |
| `an_answer_that_changed_nothing_covers_the_edits_that_were_never_answered` | It commits its bucket directly. | A gateway no longer commits that with the nodes down. The 503, the 409 and the bucket after the rebuild are still required. |
| the scripts of keeper-1, fourth-5 and manual-2 | They pass `--abandon-edits`. | They judge the same answers, and all three pass. |

One that had not been changed had stopped testing anything. backup-5's script got the stale rows to the nodes by a CreateBucket, which now checks the marks first, and in four runs the rebuild skipped no edit.
It now uses an upload by ID. With that, release 0.2.0 loses masters, and the new program skips the drafts.

On real processes, 39 pairs of a frozen edit and a later request were rebuilt twice each from an earlier backup, from either copy and from nothing. At version 12 every confirmed edit among them stood, and so did `undelete`'s plans.
Random edits also survived rebuilds in a cluster mixed with 0.2.0, after going back, and from 0.2.0's backup before and after `upgrade --finish`.
The review found [merge-1](bugs/merge-1.md), [merge-2](bugs/merge-2.md), [merge-3](bugs/merge-3.md) and [merge-4](bugs/merge-4.md).
