# backup-7: with no backup, a rebuild dropped names and locks unasked

Found by an independent test of the backups, rebuilds and upgrades.

**How it showed.** A cluster of 40 days was rebuilt into an empty database, with no flag. It exited with 0, and a master that was locked for ten years had neither its name nor its lock.

**Cause.** Only a rebuild from a backup refused a gap in the record.

**Fix.** Any gap needs `--abandon-edits`, and so does a rebuild with neither a backup nor a record. The refusal says that locks go too, and the output names each bucket that is known to have Object Lock. The lost locks themselves can't be named, since only the missing edits have them.

**Test.** `with_no_backup_it_drops_no_name_or_lock_unasked`, `nor_with_no_record_at_all`.

**Cost.** A script that rebuilds a cluster of over 30 days with no backup needs the flag.
