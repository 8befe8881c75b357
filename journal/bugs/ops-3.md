# ops-3: a new coordinator beside an old one ruined the ledger

**Found by** an independent test of the operator's tools.

**Seen.** The new one migrated the ledger, the old one went on committing without listing its commits, and the ledger counted as restored.

**Cause.** A ledger was migrated while in use, and its version was looked at only at a start.

**Fix.** Nothing is [migrated](../../crates/ledger/src/migrations.rs) until the ledger's clock has stood still for 1.5 s, and then under the ledger's lock. Migration 11 renames a column, so that an earlier program which was frozen can't take the lock again. Each transaction, and each reader's connection, checks the version.

**Test.** `a_ledger_is_not_migrated_under_an_earlier_program`, `a_ledger_that_a_later_program_has_migrated_is_not_used`.

**Cost.** The ledger's version is raised. An upgrade that migrates stops every coordinator at once, for about 2 s more than a restart takes.

**Since.** `ledger rebuild` and `local up --ledger` migrated an unused ledger before they found that it was another cluster's. Now they look first (`another_clusters_ledger_of_an_earlier_version_is_refused_before_it_is_migrated`).
