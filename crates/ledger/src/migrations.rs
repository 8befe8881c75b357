//! The ledger's format: making its tables, and bringing them up to date.

use std::time::Duration;

use protocol::{ClusterVersion, upgrade::poses_as_next_version};
use sqlx::{AssertSqlSafe, query, query_scalar, raw_sql};
use tokio::time::{sleep, timeout};

use crate::{Error, Result, connection::SqlConnection, dialect::Dialect, txn};

const MIGRATIONS: &[&str] = &[
    include_str!("../migrations/1_archive.sql"),
    include_str!("../migrations/2_catalog.sql"),
    include_str!("../migrations/3_stripes.sql"),
    include_str!("../migrations/4_documents.sql"),
    include_str!("../migrations/5_checks.sql"),
    include_str!("../migrations/6_rebuild.sql"),
    include_str!("../migrations/7_vacuum.sql"),
    include_str!("../migrations/8_flaws.sql"),
    include_str!("../migrations/9_commits.sql"),
    include_str!("../migrations/10_edits.sql"),
    include_str!("../migrations/11_fence.sql"),
    include_str!("../migrations/12_claims.sql"),
    include_str!("../migrations/13_versions.sql"),
    include_str!("../migrations/14_events.sql"),
    include_str!("../migrations/15_versioning.sql"),
    include_str!("../migrations/16_calls.sql"),
    include_str!("../migrations/19_snapshots.sql"),
    include_str!("../migrations/23_takedowns.sql"),
    include_str!("../migrations/30_token_uses.sql"),
    include_str!("../migrations/31_usage.sql"),
    include_str!("../migrations/34_plain.sql"),
    include_str!("../migrations/33_event_folders.sql"),
    include_str!("../migrations/37_reads.sql"),
];

/// How many a cluster of the [oldest version](ClusterVersion::oldest) has. Later ones may meet a ledger
/// that is in use, and so only add tables.
const IN_THE_OLDEST_VERSION: i64 = 15;

fn migrations() -> impl Iterator<Item = &'static str> {
    let next = "CREATE TABLE IF NOT EXISTS next_version (id BIGINT PRIMARY KEY)";
    MIGRATIONS.iter().copied().chain(poses_as_next_version().then_some(next))
}

/// Earlier versions are 0.1's, whose records this program would misread.
const OLDEST_READABLE: i64 = 4;

/// A copy of the fleet's version, which even a program that can't decode that fleet can read.
pub const VERSION_DOCUMENT: &str = "cluster_version";

/// A coordinator moves the ledger's clock five times a second, even if it has nothing to do.
const UNUSED_FOR: Duration = Duration::from_millis(1500);

/// For a ledger that had all this program's migrations when it was opened. Later ones have only added
/// tables, which stay empty for as long as this program knows the cluster's version.
pub fn check_version(version: i64) -> Result<()> {
    match version < migrations().count() as i64 {
        true => Err(Error::Unusable(format!(
            "its format is version {version}, so it has gone back; run `shardtide ledger rebuild`"
        ))),
        false => Ok(()),
    }
}

/// Fails if this program doesn't know it.
pub async fn known_cluster_version(db: &mut SqlConnection) -> Result<ClusterVersion> {
    let version: ClusterVersion = txn::document(db, VERSION_DOCUMENT).await?.unwrap_or_default();
    version.check_known()?;
    Ok(version)
}

async fn is_too_old_to_roll(db: &mut SqlConnection) -> Result<bool> {
    let is_older = known_cluster_version(db).await? < ClusterVersion::oldest();
    Ok(is_older && txn::encoded_document(db, "fleet").await?.is_some())
}

/// If the cluster is too old for a rolling upgrade, it refuses a ledger that is in use, since this
/// program would stop the one that uses it. Says whether it was that old.
pub async fn migrate(db: &mut SqlConnection, time_limit: Duration) -> Result<bool> {
    let Some(before) = timeout(time_limit, migrate_if_at(db, None)).await?? else {
        return Ok(false);
    };
    sleep(UNUSED_FOR).await;
    match timeout(time_limit, migrate_if_at(db, Some(before))).await?? {
        None => Ok(true),
        Some(_) => Err(Error::Unreachable(format!(
            "a coordinator of an earlier version is using it; stop them all, so that it can be \
             migrated to version {}, or finish the upgrade to that first",
            ClusterVersion::oldest()
        ))),
    }
}

/// Gives the ledger's time instead, if it has to be unused and that is not the time expected.
async fn migrate_if_at(db: &mut SqlConnection, expected: Option<i64>) -> Result<Option<i64>> {
    let dialect = Dialect::of(db);
    raw_sql(dialect.begin_migration).execute(&mut *db).await?;
    raw_sql("CREATE TABLE IF NOT EXISTS migrations (version BIGINT PRIMARY KEY)")
        .execute(&mut *db)
        .await?;
    let done: i64 = query_scalar("SELECT count(*) FROM migrations").fetch_one(&mut *db).await?;
    if (1..OLDEST_READABLE).contains(&done) {
        return Err(Error::Unusable(
            "it was made by Shardtide 0.1, which can't be upgraded in place; start a new \
             cluster, and copy the blobs to it"
                .into(),
        ));
    }
    if done > 0 && (is_too_old_to_roll(db).await? || done < IN_THE_OLDEST_VERSION) {
        // This takes the ledger's lock, so that nothing is committed between two migrations.
        let lock = query_scalar("UPDATE head SET clock_ms = clock_ms RETURNING clock_ms");
        let now: Option<i64> = lock.fetch_all(&mut *db).await?.pop();
        if now != expected {
            raw_sql("ROLLBACK").execute(db).await?;
            return Ok(now);
        }
    }
    for (version, sql) in (1i64..).zip(migrations()).skip(done as usize) {
        // Where there was no ledger, a table that is in the way is somebody else's.
        let lines = sql.lines().filter(|line| done > 0 || !line.starts_with("DROP TABLE IF"));
        let sql = dialect.translate(&Vec::from_iter(lines).join("\n"));
        raw_sql(AssertSqlSafe(sql)).execute(&mut *db).await?;
        query("INSERT INTO migrations VALUES ($1)").bind(version).execute(&mut *db).await?;
    }
    if done < migrations().count() as i64 {
        raw_sql(dialect.storage).execute(&mut *db).await?;
    }
    raw_sql("COMMIT").execute(db).await?;
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A new column would break the older program's `INSERT`s, and an index on a table that it uses
    /// would lock it out for minutes.
    fn only_adds_tables(sql: &str) -> bool {
        let code =
            String::from_iter(sql.lines().flat_map(|it| [it.split("--").next().unwrap(), " "]));
        let statements =
            Vec::from_iter(code.split(';').map(|it| Vec::from_iter(it.split_whitespace())));
        let is_new = |table| {
            statements.iter().any(|it| it.starts_with(&["CREATE", "TABLE", table]))
                && !MIGRATIONS
                    .iter()
                    .take_while(|it| **it != sql)
                    .any(|it| it.contains(&format!("CREATE TABLE {table} ")))
        };
        statements.iter().all(|words| match words[..] {
            [] => true,
            ["CREATE", "TABLE", table, ..]
            | ["DROP", "TABLE", "IF", "EXISTS", table]
            | ["CREATE", "INDEX", _, "ON", table, ..] => is_new(table),
            _ => false,
        })
    }

    #[test]
    fn every_table_is_in_the_catalogs_snapshot_or_is_known_not_to_be() {
        let in_part = "blobs documents";
        let others =
            "head sessions leases plain_leases multiparts parts idempotency_keys stripes extents scrubs fscks
                      findings commits edits edits_head lost_blobs events snapshots snapshot_pieces
                      usage upload_charges event_folders read_batches read_terms";
        let known = [in_part, others].into_iter().flat_map(str::split_whitespace);
        let known = Vec::from_iter(known.chain(crate::catalog_pages::REPLACED.iter().copied()));
        for rest in MIGRATIONS.iter().flat_map(|sql| sql.split("CREATE TABLE ").skip(1)) {
            let table = rest.split_whitespace().next().unwrap();
            assert!(known.contains(&table) || table.starts_with("found_"), "{table} is in no list");
        }
    }

    #[test]
    fn a_migration_that_may_meet_an_older_program_only_adds_tables() {
        for sql in &MIGRATIONS[IN_THE_OLDEST_VERSION as usize..] {
            assert!(only_adds_tables(sql), "{sql}");
        }
        assert!(only_adds_tables(include_str!("../migrations/15_versioning.sql")));
        for sql in [
            "ALTER TABLE blobs ADD COLUMN note TEXT",
            "CREATE INDEX blobs_by_size ON blobs (size)",
            "DROP TABLE IF EXISTS blobs; CREATE TABLE blobs (id BYTEA)",
        ] {
            assert!(!only_adds_tables(sql), "{sql}");
        }
    }
}
