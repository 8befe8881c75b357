# Leads

What independent tests suspected from reading, and what became of it.

## The rebuild

None of these has been shown on real processes.

- **A rebuild with several primaries in its URL** takes the one with the highest timeline, which may be the damaged ledger. Any copy is a backup to it, and coordinators prefer the one that was rebuilt last.
- **A cluster that has never run this version** has memos with no disks or volumes. So for blobs that neither a backup nor the record knows, only the older check of the list stands. The fragments are spared all the same.
- **Tokens that d0dc5ecb's rebuild dropped** could come back in a rebuild from a better backup before it, since no row said so. Now a ledger that an earlier version has rebuilt lists its tokens in a row, once the nodes have vouched for it (`nor_does_one_that_an_earlier_versions_rebuild_has_dropped`). If it is lost before it has run this version, nothing shows what that rebuild dropped. No token that was revoked comes back even then.
- **[upgrading-7](upgrading-7.md)** needed the backup's own rows, so a token that was a month older than the backup was still dropped. Fixed, as its page says.
