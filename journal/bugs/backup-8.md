# backup-8: the upgrade locked a fleet of 6b9345b out of its ledger

**Found by** an independent test of backups and upgrades.

**How it showed.** PostgreSQL refused the password that `fleet pack` had made.

**Cause.** That release derived its password from the join secret.

**Fix.** That of [failover-4](failover-4.md).

**Test.** `scripts/repros backup-8`.

**Cost.** None.
