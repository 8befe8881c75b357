# backup-1: a stale copy's CreateBucket wiped a bucket's settings in a rebuild

Found by an independent test of the backups, rebuilds and upgrades.

**How it showed.** The live ledger confirmed a bucket with rules and tags. A stale copy was asked to make the same bucket, and answered 503. After the rebuild the settings were gone.

**Cause.** Making a bucket counted as displacing nothing, so any ledger committed it unchecked. Its replay gave the bucket a new date, which drops the settings that have the old one.

**Fix.** It is checked against the nodes' marks first, and [gives way](../two-ledgers.md) in a rebuild to any confirmed edit in that bucket. A bucket that two histories have both made keeps its settings.

**Test.** `a_bucket_that_the_ledger_has_lost_is_not_made_again`, `if_both_copies_have_confirmed_the_later_edit_stands_and_the_bucket_keeps_its_settings`.

**Cost.** Making a bucket takes two more rounds to the nodes. With over 2f shards down it got 503 and took effect, and now it doesn't take effect.
