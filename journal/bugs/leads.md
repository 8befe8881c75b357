# Leads

What independent tests suspected from reading, and what became of it.

## The rebuild

None of these has been shown on real processes.

- **A rebuild with several primaries in its URL** takes the one with the highest timeline, which may be the damaged ledger. Any copy is a backup to it, and coordinators prefer the one that was rebuilt last.
- **A cluster that has never run this version** has memos with no disks or volumes. So for blobs that neither a backup nor the record knows, only the older check of the list stands. The fragments are spared all the same.
- **Tokens that d0dc5ecb's rebuild dropped** could come back in a rebuild from a better backup before it, since no row said so. Now a ledger that an earlier version has rebuilt lists its tokens in a row, once the nodes have vouched for it (`nor_does_one_that_an_earlier_versions_rebuild_has_dropped`). If it is lost before it has run this version, nothing shows what that rebuild dropped. No token that was revoked comes back even then.
- **[upgrading-7](upgrading-7.md)** needed the backup's own rows, so a token that was a month older than the backup was still dropped. Fixed, as its page says.
- **A rebuild that was repeated in place** took a node that only may have retired for one that had, and offered it with a slice's only copy. Fixed (`one_that_only_may_have_retired_is_not_offered_for_erasing_with_a_slices_only_copy`).
- **Rows that an earlier rebuild couldn't verify** passed for [expired](manual-2.md) in a later one that had their secret. A rebuild's own row no longer counts as the oldest of a ledger that had no other (`rows_that_a_rebuild_could_not_verify_do_not_pass_for_expired_in_the_next`).
- **After 256 retirements** the memos no longer list a secret that has ended. A node with one that old, and no share, is now doubted as [one with the join secret is](twice-4.md). If they are many the operator is [asked](fourth-8.md).
- **A run with no backup that finds more rows after it has replaced the ledger** takes its own work for a backup, and asks for `--abandon-edits` if a gap is left. Left: that is only a refusal, and the flag gives up no more than the first run did.
- **A backup that is being tried could store rows on the nodes with no mark,** if its commit numbers were below theirs. Since [manual-1](manual-1.md) a coordinator hands a gateway no row until the nodes have vouched for its ledger.
- **A rebuild that is dropped for the real ledger** leaves its copies under numbers which that ledger will lease one day. Left: a node takes no other root for a number, so it acknowledges nothing false, and an upload that meets one on over f shards is not certified.
- **A last stripe that an interrupted run couldn't read** was given up unread, if the next run had `--abandon-volumes`. Now that one looks again (`a_manifest_that_an_interrupted_run_could_not_read_is_read_again_before_it_is_given_up`). Without the flag it is refused once, and then read again.
- **With `--abandon-edits`** the retention is that of the last row that is left, which may have been undone in the gap. Nothing can tell, so the rebuild says to check it.
- **An old machine that is listed without the new one of its name** has the new one's secret ended. Left: a second rebuild with both still reads the new one, and copies what it needs. It then takes a new secret.
- **A small blob that has rotted, and was uploaded again in other parts,** has another root, and still needs `--abandon-volumes` ([third-5](third-2.md)). Left: with the flag only the rotten copy is given up, and a blob that is held and missing is still refused.

## The store

By reading, unless a test is named.

| lead | what became of it |
| --- | --- |
| a search lets a sliver go for an unread copy; a `wal-N`'s garbled tail is dropped | fixed with [last-1](last-1.md) |
| one lost entry pins all that is set aside in the log | it became [ruin-4](ruin-4.md) |
| a hard disk sets a segment aside at each restart, and then answers as salvaging | left, since [believing the log's end lost slivers](filler-1.md). A rebuild is [not held up](reap-1.md) by it |
| a hard disk punches nothing of a file whose table couldn't be read | fixed with [aside-2](aside-2.md) |
| a segment's number comes again after a second loss | it became [ruin-2](ruin-2.md) |
| a stray comes back with a lost index, or from what was set aside | the roots are checked again (`a_sliver_that_comes_back_has_the_roots_checked_again`) |
| an empty identity file answers for a disk | it doesn't (`an_empty_identity_file_does_not_answer_for_a_disk`) |
| a short direct read passes for the file's end | `read_direct` reads on, and a sliver that comes short is only doubted |
| a restart with no free inode can't delete | it became [disks-6](disks-6.md) |
| a disk that has gone read-only can't be started | [fixed](read-only-disk.md) since |
| stale blocks of a recycled `wal-N` make a start slow | left. That is at most a minute, and no promise is broken |
| a plain restart warns that "log-N begins with zeros" | deletions had emptied it since the last checkpoint. A start can't tell that from harm, so it still checks the entries, but warns only if a sliver is gone |
| a node with no descriptors panics when it first needs its threads for repair | left; seen once. It counts against f until it is started again, and loses nothing |
| after an early deletion `fill` takes the deleted bytes for still condemned, and can show 0% | [fixed](fill-zero.md) since |
| a hard disk's restart sets a slice file with a torn append aside, and that gives no space back for `--delete-after` | left, as a cost of [filler-1](filler-1.md) |
| on a full disk a lost checkpoint can't be written afresh, so a change finds the node's slices unread | left, and not run |
| a compaction fails with "has lost its table" after files were zeroed | seen while a node healed, and not traced. It frees nothing |
| a verdict of "lost" outlives the doubts that led to it | left, and not run. It lasts at most 10 minutes |
