//! The ledger's format: making its tables, and bringing them up to date.

use std::{cmp::Ordering, time::Duration};

use sqlx::{AssertSqlSafe, query, query_scalar, raw_sql};
use tokio::time::{sleep, timeout};

use crate::{Error, Result, connection::SqlConnection, dialect::Dialect};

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
];

const VERSION: i64 = MIGRATIONS.len() as i64;

/// Earlier versions are 0.1's, whose records this program would misread.
const OLDEST_READABLE: i64 = 4;

/// A coordinator moves the ledger's clock five times a second, even if it has nothing to do.
const UNUSED_FOR: Duration = Duration::from_millis(1500);

/// For a ledger that was of this program's version when it was opened.
pub fn check_version(version: i64) -> Result<()> {
    let why = match version.cmp(&VERSION) {
        Ordering::Equal => return Ok(()),
        Ordering::Less => "so it has gone back; run `shardtide ledger rebuild`".into(),
        Ordering::Greater => format!("and this program knows only up to {VERSION}; upgrade it"),
    };
    Err(Error::Unusable(format!("its format is version {version}, {why}")))
}

/// It refuses to migrate a ledger that is in use, since that would stop the program which uses it.
/// Says whether it was of an earlier version.
pub async fn migrate(db: &mut SqlConnection, time_limit: Duration) -> Result<bool> {
    let Some(before) = timeout(time_limit, migrate_if_at(db, None)).await?? else {
        return Ok(false);
    };
    sleep(UNUSED_FOR).await;
    match timeout(time_limit, migrate_if_at(db, Some(before))).await?? {
        None => Ok(true),
        Some(_) => Err(Error::Unreachable(format!(
            "a coordinator of an earlier version is using it; stop them all, so that it can be \
             migrated to version {VERSION}"
        ))),
    }
}

/// Gives the ledger's time instead, if it has to be migrated and that is not the time expected.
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
    check_version(done.max(VERSION))?;
    if (1..VERSION).contains(&done) {
        // This takes the ledger's lock, so that nothing is committed between two migrations.
        let lock = query_scalar("UPDATE head SET clock_ms = clock_ms RETURNING clock_ms");
        let now: Option<i64> = lock.fetch_all(&mut *db).await?.pop();
        if now != expected {
            raw_sql("ROLLBACK").execute(db).await?;
            return Ok(now);
        }
    }
    for (version, sql) in (1i64..).zip(MIGRATIONS).skip(done as usize) {
        // Where there was no ledger, a table that is in the way is somebody else's.
        let lines = sql.lines().filter(|line| done > 0 || !line.starts_with("DROP TABLE IF"));
        let sql = dialect.translate(&Vec::from_iter(lines).join("\n"));
        raw_sql(AssertSqlSafe(sql)).execute(&mut *db).await?;
        query("INSERT INTO migrations VALUES ($1)").bind(version).execute(&mut *db).await?;
    }
    if done < VERSION {
        raw_sql(dialect.storage).execute(&mut *db).await?;
    }
    raw_sql("COMMIT").execute(db).await?;
    Ok(None)
}
