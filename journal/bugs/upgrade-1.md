# upgrade-1: after the upgrade, a dump of 6b9345b couldn't be restored on PostgreSQL

**Seen.** In the [trial of the upgrade](../upgrade.md). After the documented `pg_restore --clean` of a dump from before the upgrade, `ledger rebuild` failed, and so would every coordinator.

**Cause.** That command drops only the tables that the dump has. Migration 8 ran again, and its table was still there. Migrations 9 and 10 had allowed for that.

**Fix.** It drops the table first.

**Test.** `a_dump_of_6b9345b_is_migrated_though_its_restore_leaves_the_newer_tables`, which covers later migrations too.

**Cost.** None.

**An independent check** read migrations 7 to 10 against dumps of 6b9345b and 792a0ca, and found nothing. Each drops the tables that it makes, none alters or refers to an older one, and the ledger
knows a migration by its number alone, so one that has run the old text of 8 doesn't mind the new.
