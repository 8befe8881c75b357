//! Listing a bucket's versions, which is a [walk](crate::walk) through two tables at once.

use std::cmp::Reverse;

use futures::FutureExt;
use protocol::{
    CommitNumber, VersionId,
    catalog::{ListVersions, ListedVersion, Name, Object, PAGE, Page, Version, VersionName, Walk},
    fixity::Date,
};
use sqlx::{AssertSqlSafe, query_as};

use crate::{
    Reader, Result,
    connection::SqlConnection,
    decode,
    dialect::Dialect,
    kept_versions::{SUFFIX, version_path},
    walk::{beyond, folder_of, path, statement},
};

/// A path, a body, and the length of what follows the key in the path.
type Row = (Vec<u8>, Vec<u8>, i32);

/// Every version is newer.
const BEFORE_ALL: VersionId = VersionId([0; 16]);

impl Reader {
    /// It misses nothing up to `since`.
    pub async fn versions(
        &self,
        since: CommitNumber,
        ListVersions(walk, after): ListVersions,
    ) -> Result<Page<ListedVersion>> {
        let _turn = self.turn_to_list().await?;
        self.read_since(since, move |db| page(db, walk, after).boxed()).await
    }
}

fn version_in((_, body, suffix): &Row) -> Result<Version> {
    if *suffix == 0 { decode::<Object>(body).map(Version::from) } else { decode(body) }
}

async fn id_of_null(db: &mut SqlConnection, name: &Name) -> Result<Option<VersionId>> {
    let select = query_as(
        "SELECT path, body, 0 FROM objects WHERE path = $1
         UNION ALL SELECT path, body, 1 FROM kept_versions WHERE name = $1 AND is_null = 1",
    );
    let rows: Vec<Row> = select.bind(path(&name.bucket, &name.key)).fetch_all(db).await?;
    let versions = rows.iter().map(version_in).collect::<Result<Vec<_>>>()?;
    Ok(versions.iter().find(|it| it.is_null()).map(Version::id))
}

async fn page(
    db: &mut SqlConnection,
    walk: Walk,
    after: Option<VersionName>,
) -> Result<Page<ListedVersion>> {
    if walk.prefix.contains('\0') {
        return Ok(Page { entries: vec![], truncated: false });
    }
    // No key has a NUL, so one in the marker only says that the key before it is done.
    let (key, after) = walk.after.split_once('\0').map_or((&*walk.after, after), |it| (it.0, None));
    let last = Name { bucket: walk.bucket.clone(), key: key.into() };
    let last_id = match after {
        None => BEFORE_ALL,
        Some(VersionName::Id(id)) => id,
        // No page gives this marker. If the version has been removed its place is unknown, and a client
        // that counts versions would remove any that came again.
        Some(VersionName::Null) => id_of_null(db, &last).await?.unwrap_or(BEFORE_ALL),
    };
    let (limit, mut found) = (walk.limit.min(PAGE), vec![]);
    for row in rows(db, &walk, &last, last_id).await? {
        let key = &row.0[walk.bucket.len() + 1..row.0.len() - row.2 as usize];
        found.push((String::from_utf8_lossy(key).into_owned(), version_in(&row)?));
    }
    found.retain(|(key, _)| key.starts_with(&walk.prefix));
    found.sort_by_cached_key(|(key, version)| (key.clone(), Reverse(version.id())));
    let (mut entries, mut previous) = (Vec::<(String, _)>::new(), None);
    let dates = Vec::from_iter(found.chunk_by(|a, b| a.0 == b.0).flat_map(dates_in_order));
    for ((key, version), date) in found.into_iter().zip(dates) {
        let date = Some(date).filter(|it| *it != version.date());
        let is_latest = previous.replace(key.clone()).is_none_or(|previous| previous != key);
        match folder_of(&key, &walk) {
            Some(folder) => {
                let is_new = folder > entries.last().map_or(&*walk.after, |(last, _)| last);
                entries.extend(is_new.then(|| (folder.into(), None)));
            }
            None if key == last.key && version.id() >= last_id => {}
            None => entries.push((key, Some(ListedVersion { version, is_latest, date }))),
        }
    }
    let truncated = entries.len() > limit;
    entries.truncate(limit);
    Ok(Page { entries, truncated })
}

/// For one key's versions, the newest first. Tools such as rclone order them by date, and put a marker
/// first in a tie. An object is dated by its upload's beginning, or by its original in a mirror, which may
/// be before the marker under it. So a marker's date gives way to those of the objects around it.
fn dates_in_order(versions: &[(String, Version)]) -> Vec<Date> {
    let mut dates = Vec::from_iter(versions.iter().map(|(_, it)| it.date()));
    let (mut latest, mut earliest) = (Date(u64::MAX), Date(0));
    for (date, (_, version)) in dates.iter_mut().zip(versions) {
        match version {
            Version::Object(_) => latest = Date(date.0.saturating_sub(1)),
            Version::Marker(_) => *date = latest.min(*date),
        }
    }
    for (date, (_, version)) in dates.iter_mut().zip(versions).rev() {
        if version.object().is_none() {
            *date = earliest.max(*date);
        }
        earliest = *date;
    }
    dates
}

/// A page of each table, in one snapshot. The newest version of the last key comes too: an older one may
/// have become current since the page before. So does its last object before the page, for the dates.
async fn rows(
    db: &mut SqlConnection,
    walk: &Walk,
    last: &Name,
    last_id: VersionId,
) -> Result<Vec<Row>> {
    let of = |table, from, suffix: usize| {
        let select = statement(walk).replace("{table}", table).replace("$1", from);
        let select = select.replace("$6", &suffix.to_string());
        format!("SELECT page.*, {suffix} FROM ({select}) AS page")
    };
    let select = format!(
        "{} UNION ALL {} UNION ALL SELECT page.*, {SUFFIX} FROM (
             SELECT path, body FROM kept_versions WHERE path > $1 AND path < $0 ORDER BY path LIMIT 1
         ) AS page UNION ALL SELECT page.*, {SUFFIX} FROM (
             SELECT path, body FROM kept_versions WHERE path > $1 AND path < $0 AND length(blob) > 0
             ORDER BY path DESC LIMIT 1
         ) AS page",
        of("objects", "$1", 0),
        of("kept_versions", "$0", SUFFIX),
    );
    // The walk's own parameters leave one number free.
    let select = select.replace("$0", if walk.delimiter.is_empty() { "$4" } else { "$6" });
    let prefix = path(&walk.bucket, &walk.prefix);
    let next_version = [version_path(last, last_id), vec![0]].concat().max(prefix.clone());
    let select = query_as(AssertSqlSafe(Dialect::of(db).translate(&select)))
        .bind(path(&last.bucket, &last.key).max(prefix.clone()))
        .bind(beyond(&prefix))
        .bind(walk.limit.min(PAGE) as i64 + 2);
    let select = match walk.delimiter.as_bytes() {
        [] => select.bind(next_version),
        delimiter => {
            let select = select.bind(delimiter).bind(prefix.len() as i32);
            select.bind(next_version).bind(vec![0]).bind(vec![0xff])
        }
    };
    Ok(select.fetch_all(db).await?)
}
