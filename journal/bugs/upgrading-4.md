# upgrading-4: a backup from before the record, on which an old coordinator had run, hid its gap

**Found by** an independent test of upgrading.

**Seen.** A rebuild from it needed no flag, and said that it had every edit. A revoked token worked again, and names went back.

**Cause.** A coordinator's start skips commit numbers, so the backup's passed the one at which the record had begun. Only a later beginning counted as a gap.

**Fix.** Any other beginning does.

**Test.** `a_backup_from_before_the_record_is_a_gap_whatever_its_commit_number`. Its script needs 6b9345b's program in `$OLD_SHARDTIDE`.

**Cost.** None.
