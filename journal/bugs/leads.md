# Leads

What independent tests suspected from reading, and what became of it.

## The rebuild

None of these has been shown on real processes.

- **A rebuild with several primaries in its URL** takes the one with the highest timeline, which may be the damaged ledger. Any copy is a backup to it, and coordinators prefer the one that was rebuilt last.
- **A cluster that has never run this version** has memos with no disks or volumes. So for blobs that neither a backup nor the record knows, only the older check of the list stands. The fragments are spared all the same.
- **Tokens that d0dc5ecb's rebuild dropped** can come back in a rebuild from a backup before it that has no gap, since no row says that they were dropped. Not fixed.
- **[upgrading-7](upgrading-7.md)** needs the backup's own rows, so a token that is a month older than the backup is still dropped after an earlier rebuild's gap. Not fixed.
