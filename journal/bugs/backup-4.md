# backup-4: lowering least-grace on a restored ledger undid the confirmed retention

Found by an independent test of the backups, rebuilds and upgrades.

**How it showed.** A grace of 90 days was confirmed after the backup. The restored ledger took `settings least-grace 14d --secret-file`, and after the rebuild the grace was 14 days.

**Cause.** That command shared the path of `token create --secret-file`, which has to work with no node up. It recorded the whole stale retention, as the newest row.

**Fix.** It takes a gateway's path, with the check that its class asks for. The unchecked one now accepts only a new token.

**Test.** `a_restored_ledger_takes_no_change_of_the_least_grace`.

**Cost.** Lowering the least grace needs the holders of all but 2f shards, as changing the grace already did.
